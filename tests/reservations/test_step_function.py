"""Step functions agree with one value for each interval, in any order of their writes."""

import random

import pytest

from cerise.reservations.state.step_function import Step, StepFunction

INTERVAL_COUNT = 30


def list_values(function):
    return [
        [step.value for step in function.list_steps(interval, interval + 1)]
        for interval in range(INTERVAL_COUNT)
    ]


@pytest.mark.parametrize("seed", range(50))
def test_each_interval_has_the_value_of_the_highest_version(seed):
    generator, expected_values, steps = random.Random(seed), [[]] * INTERVAL_COUNT, []
    for index in range(12):
        start, end = sorted(generator.choices(range(INTERVAL_COUNT + 1), k=2))
        steps.append(Step(start, end, index, (0, index + 1)))
        expected_values[start:end] = [[index]] * (end - start)
    first, second = StepFunction(), StepFunction()

    for step in generator.sample(2 * steps, 2 * len(steps)):
        generator.choice((first, second)).write_step(step)
    for step in second.steps:
        first.write_step(step)

    assert list_values(first) == expected_values
    first.drop_steps(20)
    assert list_values(first)[20:] == expected_values[20:]
    assert all(step.end > 20 for step in first.steps)
