"""Reads and runs the code blocks of the documentation."""

import os
import re
import shlex
import signal
import subprocess
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cerise.config.topology_file import DEFAULT_TOPOLOGY_PATH
from tests.support.clusters import LONG_TIMEOUTS

REPOSITORY = Path(__file__).parents[2]
PAGE_NAMES = [
    "README.md",
    *sorted(str(path.relative_to(REPOSITORY)) for path in REPOSITORY.glob("docs/**/*.md")),
]
CODE_BLOCK_PATTERN = re.compile(r"^```(\w*)\n(.*?)^```", re.MULTILINE | re.DOTALL)


def list_code_blocks(page_name: str, *languages: str) -> list[tuple[str, str]]:
    """Return the (language, code) of the page's blocks in `languages`, in order."""
    blocks = CODE_BLOCK_PATTERN.findall((REPOSITORY / page_name).read_text())
    return [(language, code) for language, code in blocks if language in languages]


def _extend_timeouts(script: str) -> str:
    """Append LONG_TIMEOUTS to the topology of each `cerise init` in `script`."""

    def format_commands(match: re.Match[str]) -> str:
        topology_path = shlex.quote(match[2] or str(DEFAULT_TOPOLOGY_PATH))
        return (
            f"echo {shlex.quote(LONG_TIMEOUTS)} | cat {topology_path} - > extended.toml\n"
            f"{match[1]} --topology extended.toml"
        )

    pattern = r"^(cerise init \w+)(?: --topology (\S+))?"
    return re.sub(pattern, format_commands, script, flags=re.MULTILINE)


def run_examples(
    page_names: Iterable[str], directory: Path, *, has_long_timeouts: bool = True
) -> str:
    """Run the pages' `sh` and `python` blocks in one shell in `directory`. Return their output."""
    script = "".join(
        code if language == "sh" else f"python - <<'PYTHON'\n{code}PYTHON\n"
        for page_name in page_names
        for language, code in list_code_blocks(page_name, "sh", "python")
    )
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    output_path = directory / "output.txt"
    with (
        output_path.open("w") as output,
        subprocess.Popen(
            ["bash", "-ec", _extend_timeouts(script) if has_long_timeouts else script],
            cwd=directory,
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
    return text
