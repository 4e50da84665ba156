"""The on-disk cache of compiled kernels.

It replaces Numba's, which checks only the file that defines a kernel and writes its index before
its data, so that it can return the machine code of earlier source. Here each signature has one
file, whose checksum covers the code and everything that it was compiled from. A file that is
missing, damaged or cannot be written costs only a compilation.

This module uses Numba's private names, so pyproject.toml bounds Numba's version.
"""

import contextlib
import functools
import hashlib
import os
import pickle
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import llvmlite
import numba
from llvmlite import binding
from numba.core import caching, compiler, serialize
from numba.core.runtime import rtsys

from cerise.files import write_file_atomically

_PACKAGE_DIRECTORY = Path(__file__).parent
_IMPORT_PATTERN = re.compile(
    r"^(?:from|import) cerise\b([\w.]*)(?: import (\([^)]*\)|.*))?", re.MULTILINE
)
_CHECKSUM_BYTES = 32


def _hash_values(*values: object) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:32]


@functools.cache
def _read_module(path: Path) -> tuple[str, set[Path]]:
    """Return the hash of the module at `path`, and the package's modules that it imports."""
    source = path.read_text(encoding="utf-8")
    candidates: set[Path] = set()
    for module_name, names in _IMPORT_PATTERN.findall(source):
        stem = _PACKAGE_DIRECTORY.joinpath(*module_name.split("."))
        candidates.add(stem.with_suffix(".py"))
        if stem.is_dir():
            candidates.update(stem / f"{n}.py" for n in ("__init__", *re.findall(r"\w+", names)))
    return _hash_values(source), set(filter(Path.is_file, candidates))


@functools.cache
def _hash_sources(path: Path) -> str:
    """Hash the module at `path` and every module that it imports, directly or not."""
    hashes: dict[Path, str] = {}
    pending = {path}
    while pending:
        current = pending.pop()
        hashes[current], imported = _read_module(current)
        pending |= imported - hashes.keys()
    return _hash_values(*(hashes[each] for each in sorted(hashes)))


def _list_cache_directories() -> list[Path]:
    """Return the directories to read, in order. A kernel is saved in the first writable one."""
    installation = f"cerise-{_hash_values(_PACKAGE_DIRECTORY)}"
    directories = [_PACKAGE_DIRECTORY / "__pycache__"]
    if configured := os.environ.get("NUMBA_CACHE_DIR"):
        directories.insert(0, Path(configured, installation))
    # A container's user may have no home directory.
    with contextlib.suppress(RuntimeError):
        user_cache = os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
        directories.append(Path(user_cache, installation))
    return directories


class KernelCache(caching.NullCache):  # type: ignore[misc]
    """The cache of one kernel, with the methods that Numba's dispatcher calls."""

    def __init__(self, function: Callable[..., object]) -> None:
        self._name = f"{function.__module__}.{function.__qualname__}.{sys.implementation.cache_tag}"
        self._source_hash = _hash_sources(Path(function.__code__.co_filename))
        if function.__closure__:
            raise TypeError(f"{self._name} is a closure; pass its variables as arguments")

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        """Return the cached code or None. The compiler, which imports SciPy, is not initialized."""
        file_name = self._format_file_name(sig, target_context.codegen())
        for directory in _list_cache_directories():
            with contextlib.suppress(OSError):
                content = (directory / file_name).read_bytes()
                payload = content[_CHECKSUM_BYTES:]
                if content[:_CHECKSUM_BYTES] == _compute_checksum(file_name, payload):
                    rtsys.initialize(target_context)
                    return _rebuild_result(target_context, *pickle.loads(payload))
        return None

    def save_overload(self, sig: Any, cres: Any) -> None:
        """Save the compile result `cres`, and delete this kernel's code for other source."""
        if cres.library.has_dynamic_globals:
            raise TypeError(
                f"{self._name} holds an address of this process; pass it as an argument"
            )
        file_name = self._format_file_name(sig, cres.codegen)
        payload = serialize.dumps(cres._reduce())
        checksum = _compute_checksum(file_name, payload)
        for directory in _list_cache_directories():
            with contextlib.suppress(OSError):
                directory.mkdir(parents=True, exist_ok=True)
                for path in directory.glob(f"{self._name}.*.kernel"):
                    if self._source_hash not in path.name:
                        path.unlink(missing_ok=True)
                write_file_atomically(directory / file_name, checksum, payload, mode=0o644)
                return

    def _format_file_name(self, signature: Any, codegen: Any) -> str:
        target_hash = _hash_values(
            list(map(str, signature)),
            codegen.magic_tuple(),
            bool(numba.config.BOUNDSCHECK),
            numba.__version__,
            llvmlite.__version__,
        )
        return f"{self._name}.{self._source_hash}.{target_hash}.kernel"


def _rebuild_result(target_context: Any, library_state: Any, fndesc: Any, *fields: Any) -> Any:
    """Load the machine code. Its IR is parsed only if a kernel that calls it must be compiled.

    The IR of a replica's kernels takes over 100 MiB.
    """
    name, kind, (object_code, bitcode) = library_state
    state = name, kind, (object_code, binding.parse_assembly("").as_bitcode())
    engine = target_context.codegen()._engine
    # Numba looks up only the symbols that it has seen in some IR.
    engine._defined_symbols.update(
        (fndesc.llvm_func_name, fndesc.llvm_cpython_wrapper_name, fndesc.llvm_cfunc_wrapper_name)
    )
    result = compiler.CompileResult._rebuild(target_context, state, fndesc, *fields)

    @functools.cache
    def parse_module() -> Any:
        module = binding.parse_bitcode(bitcode)
        engine._load_defined_symbols(module)
        return module

    result.library._get_module_for_linking = parse_module
    return result


def _compute_checksum(file_name: str, payload: bytes) -> bytes:
    return hashlib.sha256(file_name.encode() + payload).digest()
