"""Reads the steps of a direction's limit, on the leader."""

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import MAX_INTERVAL
from cerise.reservations.state.line_settings import LIMIT_SUBJECT
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import NO_VERSION, UNBOUNDED_INTERVAL, Step

# It keeps a page's work near a millisecond.
MAX_PAGE_STEP_COUNT = 500


def read_schedule(machine: StateMachine, call: control.ReadSchedule) -> control.SchedulePage:
    lines, direction = machine.lines, call.direction
    if direction not in lines.initial_limits_kw:
        raise InputError(f"direction={direction} is not exported by this region")
    start = lines.current_interval if call.start_interval is None else call.start_interval
    end = UNBOUNDED_INTERVAL if call.end_interval is None else call.end_interval
    if start < (floor := machine.get_schedule_floor(lines.current_interval)):
        raise InputError(
            f"a line's limits are kept only since {format_time(floor * INTERVAL_SECONDS)}; choose "
            "a later start"
        )
    if min(end, MAX_INTERVAL) <= start:
        raise InputError("the period is empty; end it after its start, which defaults to now")
    stored_steps = lines.settings.list_steps(direction, LIMIT_SUBJECT, start, end)
    next_interval = None
    if len(stored_steps) > MAX_PAGE_STEP_COUNT:
        end = next_interval = stored_steps[MAX_PAGE_STEP_COUNT].start
    overbooked_steps = set(lines.list_overbooked_steps(direction))

    def describe_step(step: Step) -> control.ScheduleStep:
        is_unstored = lines.is_replicated and step.version != NO_VERSION
        is_unstored = is_unstored and not machine.line_replication.is_stored(step.version)
        step_end = min(step.end, end)
        return control.ScheduleStep(
            max(step.start, start),
            None if step_end >= MAX_INTERVAL else step_end,
            step.value,
            step.tolerated_kw > 0,
            is_unstored or step in overbooked_steps,
            step.version[1],
        )

    steps = _fill_gaps(
        stored_steps[:MAX_PAGE_STEP_COUNT], start, end, lines.initial_limits_kw[direction]
    )
    described = [describe_step(step) for step in steps if step.start < MAX_INTERVAL]
    return control.SchedulePage(described, next_interval)


def _fill_gaps(steps: list[Step], start: int, end: int, initial_kw: int) -> list[Step]:
    """Return `steps`, and the initial limit in the rest of the range."""
    filled: list[Step] = []
    for step in [*steps, Step(end, end, 0, NO_VERSION)]:
        if start < step.start:
            filled.append(Step(start, step.start, initial_kw, NO_VERSION))
        if step.start < step.end:
            filled.append(step)
        start = step.end
    return filled
