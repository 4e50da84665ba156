import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from cerise.cluster.placement import place_nodes
from cerise.cluster.precompile import precompile_kernels
from cerise.config.alliance import Role
from cerise.config.topology_file import parse_topology

REPOSITORY = Path(__file__).parents[2]


def list_code_blocks(page_name: str, language: str) -> list[str]:
    text = (REPOSITORY / "docs" / page_name).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, flags=re.MULTILINE | re.DOTALL)


def test_topology_examples_are_valid() -> None:
    topologies = map(parse_topology, list_code_blocks("topology.md", "toml"))

    assert [len(place_nodes(topology)) for topology in topologies] == [10, 11]


@pytest.mark.skipif(shutil.which("curl") is None, reason="the guide uses curl")
def test_deployment_guide_books_shifts(tmp_path: Path) -> None:
    precompile_kernels([Role.REPLICA])
    script = "".join(list_code_blocks("deployment.md", "sh"))
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    output_path = tmp_path / "output.txt"
    with (
        output_path.open("w") as output,
        subprocess.Popen(
            ["bash", "-ec", script],
            cwd=tmp_path,
            env=os.environ | {"PATH": search_path, "no_proxy": "*"},
            stdout=output,
            stderr=output,
            process_group=0,
        ) as process,
    ):
        try:
            exit_code = process.wait()
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    text = output_path.read_text()
    assert exit_code == 0, text
    assert "status  accepted" in text, text
    assert '"status":"accepted"' in text, text
