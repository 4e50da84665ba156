"""Compiles a subroutine only as far as LLVM IR, which the kernels that call it link and optimize.

Numba would also optimize each subroutine with all that it calls, and emit machine code that nothing
runs. That was half of the compilation (journal/compile-time.md).

This module uses Numba's private names, so pyproject.toml bounds Numba's version.
"""

from typing import Any

from llvmlite import binding
from numba.core import codegen, compiler

_ENVIRONMENT_PREFIX = "_ZN08NumbaEnv"


class _SubroutineLibrary(codegen.JITCodeLibrary):  # type: ignore[misc]
    _final_module: Any

    def _optimize_final_module(self) -> None:
        """Set the code aside for callers, and keep only the variables that Numba then assigns."""
        self._finalized = True
        self._get_module_for_linking()
        self._finalized = False
        variables = self._final_module.global_variables
        environments = [str(x) for x in variables if x.name.startswith(_ENVIRONMENT_PREFIX)]
        self._final_module = binding.parse_assembly("\n".join(environments))


class SubroutineCompiler(compiler.Compiler):  # type: ignore[misc]
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.state.library = _SubroutineLibrary(self.state.targetctx.codegen(), "subroutine")
