"""Switches a patch on and off within one run, so that a busy machine disturbs both sides alike.

All replicas switch together, by the wall clock. The patch is on in the odd windows.
"""

import time

WINDOW_SECONDS = 0.25
# (owner, attribute name, original value, patched value)
_replacements = []
_is_patched = True


def replace_attribute(owner, name, value) -> None:
    _replacements.append((owner, name, getattr(owner, name), value))
    setattr(owner, name, value)


def switch_if_due() -> None:
    global _is_patched
    is_patched = int(time.time() / WINDOW_SECONDS) % 2 == 1
    if is_patched != _is_patched:
        _is_patched = is_patched
        for owner, name, *values in _replacements:
            setattr(owner, name, values[is_patched])
