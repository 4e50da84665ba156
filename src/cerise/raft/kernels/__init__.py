"""A member's steady state: appending, acknowledging, committing, applying, and the step.

The functions are plain Python on `RaftArrays`. `stages.py` compiles them into two entry points, and
the rare paths in `core/` call the same functions uncompiled.
"""
