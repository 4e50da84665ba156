"""The kernel cache must not outlive the source that it was compiled from, and loads quickly."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import cerise
from cerise.cluster.precompile import precompile_kernels
from cerise.config.alliance import Role

KERNEL_SOURCE = """
from cerise.jit import compile_kernel
from cerise.limits import LIMIT_KW

@compile_kernel
def get_limit_kw():
    return LIMIT_KW
"""


def test_changed_constant_in_another_directory_recompiles_the_kernel(tmp_path: Path) -> None:
    package_directory = tmp_path / "cerise"
    (package_directory / "kernels").mkdir(parents=True)
    for name in ("__init__.py", "jit.py"):
        shutil.copy(Path(cerise.__file__).with_name(name), package_directory)
    (package_directory / "kernels" / "limit.py").write_text(KERNEL_SOURCE)
    script = "from cerise.kernels.limit import get_limit_kw; print(get_limit_kw())"

    for limit_kw in (400, 50):
        (package_directory / "limits.py").write_text(f"LIMIT_KW = {limit_kw}\n")
        output = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path)

        assert int(output) == limit_kw


@pytest.mark.parametrize("role", [Role.REPLICA, Role.AGGREGATOR])
def test_preloading_cached_kernels_imports_no_blas_and_starts_no_thread(
    role: Role, monkeypatch: pytest.MonkeyPatch
) -> None:
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
        monkeypatch.delenv(variable)
    precompile_kernels([role])
    script = (
        "import os, sys, cerise.cli.node; from cerise.cluster.roles import Role, preload_role\n"
        f"preload_role(Role.{role.name})\n"
        "print('scipy.linalg' in sys.modules, len(os.listdir('/proc/self/task')))"
    )

    assert subprocess.check_output([sys.executable, "-c", script]) == b"False 1\n"
