"""A recovery removes what a rolled-back log has committed again, in any order of the reports."""

import random

import pytest

from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.control import Excess, SetClosed, SetLimit, SetQuota
from cerise.reservations.state.audit_trail import VersionedRecord
from cerise.reservations.state.line_settings import (
    CLOSURE_SUBJECT,
    LIMIT_SUBJECT,
    LineSettings,
    LineUpdate,
    convert_to_update,
)
from cerise.reservations.state.refused_limits import create_refusal_tombstone
from cerise.reservations.state.repetitions import merge_report
from cerise.reservations.state.tombstones import encode_tombstones
from tests.reservations.support import CENTRAL_TO_SOUTH, create_change

_FIRST_INTERVAL, _INTERVAL_COUNT = 1000, 6
_TIMESTAMP = _FIRST_INTERVAL * INTERVAL_MS << TIMESTAMP_COUNTER_BITS


def draw_change(generator):
    start = _FIRST_INTERVAL + generator.randrange(_INTERVAL_COUNT)
    interval_range = {"start_interval": start, "end_interval": start + generator.randint(1, 4)}
    value = generator.randrange(1000)
    return generator.choice(
        [create_change(SetLimit, limit_kw=value, **interval_range)] * 3
        + [create_change(SetClosed, closed=value < 500, **interval_range)]
        + [create_change(SetQuota, operator_index=0, quota_kw=value)]
    )


def create_update(change, sequence, is_refused=False):
    version = 0, _TIMESTAMP + sequence
    if is_refused:
        tombstone = create_refusal_tombstone(change, Excess(_FIRST_INTERVAL, 1), version[1])
        return LineUpdate(version, tombstones=encode_tombstones([tombstone]))
    return convert_to_update(VersionedRecord(change, version[1], version=version))


def create_settings(updates, max_record_count=1000):
    settings = LineSettings()
    for update in updates:
        settings.merge_update(update)
        settings.trim_trail(max_record_count, 7)
    return settings


def list_values(settings):
    return [
        settings.get_value(CENTRAL_TO_SOUTH, subject, _FIRST_INTERVAL + offset, -1)
        for subject in (LIMIT_SUBJECT, CLOSURE_SUBJECT, 0)
        for offset in range(_INTERVAL_COUNT + 4)
    ]


def recover_settings(settings, copies, generator):
    for copy in generator.sample(copies, len(copies)):
        settings = merge_report(settings, copy.create_update())
    return settings


def check_random_rollback(seed):
    generator = random.Random(seed)
    changes = [draw_change(generator) for _ in range(12)]
    history = [create_update(x, index, generator.random() < 0.2) for index, x in enumerate(changes)]
    kept_count = generator.randrange(8)
    later_changes = generator.sample(changes[kept_count:], 3)
    later_changes += [draw_change(generator) for _ in range(3)]
    generator.shuffle(later_changes)
    fork = [create_update(change, 100 + index) for index, change in enumerate(later_changes)]
    new_updates = [each for each in fork if each.records[0].change not in changes]
    expected_values = list_values(create_settings(history + new_updates))
    copies = [
        create_settings(history, generator.choice([4, 1000])),
        create_settings(history[: generator.randint(kept_count, len(history))]),
        # These peers had none of the lost entries, and so have taken the rolled-back log's.
        create_settings(history[:kept_count] + fork),
        create_settings(history[:kept_count] + fork[: generator.randrange(len(fork))]),
    ]
    settings = create_settings(generator.choice([[], history[:kept_count] + fork]))

    settings = recover_settings(settings, copies, generator)

    assert list_values(settings) == expected_values, f"seed {seed}"
    for copy in copies:
        copy.merge_update(settings.create_update())
    settings = recover_settings(LineSettings(), copies, generator)
    assert list_values(settings) == expected_values, f"second recovery of seed {seed}"


def test_recovery_keeps_the_lost_and_the_new_changes_and_no_repetition():
    for seed in range(300):
        check_random_rollback(seed)


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_cap_that_a_repetition_has_overwritten_loses_its_record(is_overwritten):
    repeated, cap = (create_change(SetLimit, limit_kw=9, cap=each) for each in (False, True))
    later_changes = [cap, repeated] if is_overwritten else [repeated, cap]
    settings = create_settings(create_update(x, 10 + i) for i, x in enumerate(later_changes))

    settings = merge_report(settings, create_update(repeated, 0))

    assert (cap.change_id in settings.trail.records) != is_overwritten
