"""The kernel cache must not outlive the source that it was compiled from, and loads quickly."""

import os
import resource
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
CALLER_SOURCE = """
from cerise.jit import compile_kernel
from cerise.kernels.limit import get_limit_kw

@compile_kernel
def double_limit_kw():
    return 2 * get_limit_kw()
"""


@pytest.fixture
def package(tmp_path: Path) -> Path:
    """A package whose one kernel returns a constant that it imports through another module."""
    directory = tmp_path / "cerise"
    (directory / "kernels").mkdir(parents=True)
    for name in ("__init__", "jit", "kernel_cache", "subroutine_compiler", "files", "paths"):
        shutil.copy(Path(cerise.__file__).with_name(f"{name}.py"), directory)
    (directory / "kernels" / "limit.py").write_text(KERNEL_SOURCE)
    (directory / "limits.py").write_text("from cerise import values\nLIMIT_KW = values.LIMIT_KW\n")
    (directory / "values.py").write_text("LIMIT_KW = 400\n")
    return directory


def run_kernel(package: Path, max_file_bytes: int = resource.RLIM_INFINITY) -> tuple[int, int]:
    """Return the kernel's result and the number of cache hits in a new process."""
    script = (
        "import resource; from cerise.kernels.limit import get_limit_kw as kernel\n"
        f"resource.setrlimit(resource.RLIMIT_FSIZE, ({max_file_bytes},) * 2)\n"
        "print(kernel(), len(kernel.stats.cache_hits))"
    )
    return run_script(package, script)


def run_script(package: Path, script: str) -> tuple[int, ...]:
    environment = os.environ | {"NUMBA_CACHE_DIR": "", "XDG_CACHE_HOME": os.devnull}
    command = [sys.executable, "-B", "-c", script]
    return tuple(
        map(int, subprocess.check_output(command, cwd=package.parent, env=environment).split())
    )


def test_upgrade_on_a_full_disk_never_runs_the_old_code(package: Path) -> None:
    assert run_kernel(package) == (400, 0)
    (old_path,) = package.rglob("*.kernel")
    old_content = old_path.read_bytes()
    (package / "values.py").write_text("LIMIT_KW = 50\n")

    assert run_kernel(package, max_file_bytes=2048) == (50, 0)
    assert run_kernel(package) == (50, 0)
    (path,) = package.rglob("*.kernel")
    for content in (old_content, path.read_bytes()[:-100]):
        path.write_bytes(content)
        assert run_kernel(package) == (50, 0)
    assert run_kernel(package) == (50, 1)


def test_ir_of_a_cached_kernel_is_parsed_only_to_compile_its_caller(package: Path) -> None:
    run_kernel(package)
    (package / "kernels" / "caller.py").write_text(CALLER_SOURCE)
    script = (
        "from llvmlite import binding; from cerise.kernels import caller\n"
        "parse, contents = binding.parse_bitcode, []\n"
        "binding.parse_bitcode = lambda data: contents.append(data) or parse(data)\n"
        "for kernel in (caller.get_limit_kw, caller.double_limit_kw):\n"
        "    print(kernel(), sum(b'get_limit_kw' in data for data in contents))"
    )

    assert run_script(package, script) == (400, 0, 800, 1)


def test_kernel_runs_without_a_writable_directory(package: Path) -> None:
    # Unlike permissions, a file in the directory's place also stops root.
    (package / "__pycache__").touch()

    assert run_kernel(package) == (400, 0)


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
