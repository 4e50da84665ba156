"""The kernel cache must not outlive the source that it was compiled from."""

import shutil
import subprocess
import sys
from pathlib import Path

import cerise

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
