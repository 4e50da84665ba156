"""Importing the code of a command or a role at the start of a process."""

import gc
import pkgutil
from typing import Any


def import_entry_point(name: str) -> Any:
    """Return the object that `name` refers to: "module" or "module:attribute".

    Modules live until the process exits. The garbage collector is disabled during the import, and
    later collections, including those at exit, skip every object that exists after it.
    """
    gc.disable()
    try:
        return pkgutil.resolve_name(name)
    finally:
        gc.freeze()
        gc.enable()
