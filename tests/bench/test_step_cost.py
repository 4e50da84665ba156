"""The benchmark of steps still runs. Its times are not checked."""

import typing

from benchmarks.step_cost import run_benchmark
from cerise.protocol.control import ControlCall


def test_small_run_has_a_phase_for_every_control_call():
    phase_names = {name.split()[0] for name in run_benchmark(is_small=True)}

    assert {each.__name__ for each in typing.get_args(ControlCall)} <= phase_names
