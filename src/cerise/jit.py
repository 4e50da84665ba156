"""Typed Numba decorators. Importing this module imports Numba, which takes about 0.5 s."""

import functools
import hashlib
import re
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, ParamSpec, TypeVar, cast

import numba
from numba.core import caching, errors
from numba.core.runtime import rtsys

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_PACKAGE_DIRECTORY = Path(__file__).parent
_IMPORT_PATTERN = re.compile(r"^from cerise\.([\w.]+) import ", re.MULTILINE)

# Numba warns whenever it ranks overloads for records whose fields are a prefix of another's. It
# always compiles and selects the exact overload, so the conversion is never used.
warnings.filterwarnings(
    "ignore", ".* has been considered a subtype of Record", errors.NumbaExperimentalFeatureWarning
)


@functools.cache
def _hash_kernel_sources(directory: Path) -> bytes:
    """Hash the modules in `directory` that define kernels, and the modules that those import."""
    paths = set()
    for path in directory.glob("*.py"):
        imported_names = _IMPORT_PATTERN.findall(path.read_text())
        if "jit" in imported_names:
            paths.add(path)
            paths.update(
                _PACKAGE_DIRECTORY / f"{name.replace('.', '/')}.py" for name in imported_names
            )
    sources = (path.read_bytes() for path in sorted(paths) if path.is_file())
    return hashlib.sha256(b"".join(sources)).digest()


class _DirectoryStamp:
    """Invalidates a cached kernel when a kernel in its directory, or one of their imports, changes.

    Numba checks only the file that defines a kernel, so an upgrade that changes a callee or a
    constant in another file would keep running the old machine code.
    """

    _py_file: str

    def get_source_stamp(self) -> bytes:
        return _hash_kernel_sources(Path(self._py_file).parent)


class ConfiguredCacheLocator(_DirectoryStamp, caching.UserProvidedCacheLocator):  # type: ignore[misc]
    """Caches under NUMBA_CACHE_DIR, if it is set."""


class PackageCacheLocator(_DirectoryStamp, caching.InTreeCacheLocator):  # type: ignore[misc]
    """Caches beside the source, if that directory is writable."""


class UserCacheLocator(_DirectoryStamp, caching.UserWideCacheLocator):  # type: ignore[misc]
    """Caches in the user's cache directory."""


_LOCATOR_NAMES = ",".join(
    f"{__name__}.{locator.__name__}"
    for locator in (ConfiguredCacheLocator, PackageCacheLocator, UserCacheLocator)
)


class _KernelCache(caching.FunctionCache):  # type: ignore[misc]
    """Loads cached machine code without initializing the compiler.

    Numba's own `load_overload` first imports the implementation of every function that it can
    compile, and with them SciPy's BLAS. After a cache miss, the compiler does that itself.
    """

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        rtsys.initialize(target_context)
        return self._load_overload(sig, target_context)


def _create_cached_dispatcher(
    function: Callable[Parameters, Result], **options: bool
) -> Callable[Parameters, Result]:
    dispatcher = numba.njit(**options)(function)
    previous_names = numba.config.CACHE_LOCATOR_CLASSES
    numba.config.CACHE_LOCATOR_CLASSES = _LOCATOR_NAMES
    try:
        dispatcher._cache = _KernelCache(function)
    finally:
        numba.config.CACHE_LOCATOR_CLASSES = previous_names
    return cast(Callable[Parameters, Result], dispatcher)


def compile_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile `function` on first use. The result is cached on disk and releases the GIL."""
    return _create_cached_dispatcher(function, nogil=True)


def compile_loop_kernel(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile a short kernel that an event loop calls, and that allocates no array.

    It keeps the GIL, which a background thread would be slow to give back, and does no reference
    counting.
    """
    return _create_cached_dispatcher(function, _nrt=False)


def compile_subroutine(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Compile a function that only kernels call, and that allocates no array.

    It is always inlined, because a call would copy the descriptor of every array that it is given.
    """
    options = {"_nrt": False, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(Callable[Parameters, Result], numba.njit(forceinline=True, **options)(function))
