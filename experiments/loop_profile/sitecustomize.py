"""Compiles kernels with line tables, and records where each process has loaded them."""

import os
import pickle
from pathlib import Path

from numba.core import debuginfo

from cerise import kernel_cache

_DIRECTORY = Path(os.environ["LOOP_PROFILE_DIRECTORY"])
_DummyBuilder = debuginfo.DummyDIBuilder
_load_overload = kernel_cache.KernelCache.load_overload
_map_lines = []


class _LineTableBuilder(debuginfo.DIBuilder):
    """Numba's own debug mode would also stop inlining, and check bounds."""

    def _di_compile_unit(self):
        self.emission_kind = "LineTablesOnly"
        return super()._di_compile_unit()

    def _di_subroutine_type(self, *_arguments):
        return self.module.add_debug_info(
            "DISubroutineType", {"types": self.module.add_metadata([])}
        )

    def _di_subprogram(self, name, _linkage_name, *arguments):
        return super()._di_subprogram(name, name, *arguments)

    def mark_variable(self, *_arguments, **_options):
        pass


def _create_builder(filepath, **options):
    builder_class = _LineTableBuilder if "/cerise/" in filepath else _DummyBuilder
    return builder_class(filepath=filepath, **options)


def _write_map():
    (_DIRECTORY / "maps" / str(os.getpid())).write_text("".join(_map_lines))


def _load_and_record(cache, signature, context):
    result = _load_overload(cache, signature, context)
    if result is not None:
        name = cache._format_file_name(signature, context.codegen())
        content = (_DIRECTORY / "kernels" / name).read_bytes()
        # Processes that compile a kernel at the same time give its symbols different names.
        object_path = _DIRECTORY / "objects" / (name := f"{name}.{content[:4].hex()}")
        if not object_path.exists():
            library_state = pickle.loads(content[kernel_cache._CHECKSUM_BYTES :])[0]
            object_path.write_bytes(library_state[2][0])
        # Unlike the kernel itself, its wrapper has no copy in another object.
        symbol = result.fndesc.llvm_cpython_wrapper_name
        _map_lines.append(f"{result.library.get_pointer_to_function(symbol)} {name} {symbol}\n")
        _write_map()
    return result


for _name in ("kernels", "maps", "objects"):
    (_DIRECTORY / _name).mkdir(parents=True, exist_ok=True)
debuginfo.DummyDIBuilder = _create_builder
kernel_cache._list_cache_directories = lambda: [_DIRECTORY / "kernels"]
kernel_cache.KernelCache.load_overload = _load_and_record
os.register_at_fork(after_in_child=_write_map)
