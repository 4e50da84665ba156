"""Privacy bugs, fixed and open. Each has an entry in journal/."""

import contextlib
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from cerise.errors import InputError
from cerise.learning.history.store import HistoryStore
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.exemptions import exempt_absent_hours
from cerise.learning.privacy.ledger import MAX_SITE_COUNT, register_sites
from cerise.learning.privacy.sampling import Span
from cerise.rounds.distribution.readings import ReadingReceiver
from tests.learning.builders import START_HOUR, START_SECONDS, create_schedule
from tests.learning.test_renumbered_sites import METER, OTHER_METER, Operator


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def test_scaled_copy_of_a_regular_load_does_not_train(tmp_path):
    store = HistoryStore(tmp_path)
    values = np.resize(METER.values[: 86_400 // METER.interval_seconds], len(METER.values))

    with contextlib.suppress(InputError):
        for name, factor in (("a", 1), ("b", 3)):
            store.append_series([replace(METER, name=name, values=factor * values)])

    assert len(store.list_training_meters()) == 1


@expect_failure("a stored meter keeps a name that could be the same meter unconfirmed")
def test_one_site_does_not_delay_another(tmp_path):
    unconfirmed_names = []
    for has_first_site in (False, True):
        operator = Operator(tmp_path / str(has_first_site))
        if has_first_site:
            operator.forward_readings("site-1", 0, 35)
        operator.run_round()
        operator.forward_readings("site-2", 35, 70, OTHER_METER)
        operator.run_round()
        unconfirmed_names.append(operator.store.list_unconfirmed_names())

    assert unconfirmed_names[0] == unconfirmed_names[1]


@expect_failure("the refusal of a copy shows that another meter has those readings")
def test_answer_to_a_site_does_not_depend_on_other_meters(tmp_path):
    store = HistoryStore(tmp_path)
    store.append_series([replace(METER, name="site-1")], is_forwarded=True)

    errors = ReadingReceiver(store)._store_uploads([[replace(METER, name="site-2")]])

    assert errors == [None]


def test_rounded_and_time_shifted_copy_gets_no_budget(tmp_path):
    operator = Operator(tmp_path)
    operator.store.append_series([METER])
    values = (METER.values / METER.values.max()).round(1)
    copy = replace(METER, name="copy", first_start=METER.first_start + 6 * 3600, values=values)

    with contextlib.suppress(InputError):
        operator.store.append_series([copy])

    assert operator.run_round() == 1


@expect_failure("the site that takes the ledger's last entry excludes the next one")
def test_one_site_does_not_exclude_another_from_a_full_ledger():
    first_rounds = {f"{index:012x}": 0 for index in range(MAX_SITE_COUNT - 1)}
    schedule = structs.replace(create_schedule(unit="site"), first_round_by_site=first_rounds)
    sites = [Span(name, START_HOUR, START_HOUR + 35 * 24) for name in ("a", "b")]

    is_registered = [
        compute_site_id("b") in register_sites(schedule, 1, each, 0).first_round_by_site
        for each in (sites[1:], sites)
    ]

    assert is_registered[0] == is_registered[1]


@expect_failure("a block's rounds are postponed only while no site has readings for it")
def test_one_site_does_not_spend_the_block_rounds_of_another(tmp_path):
    store = HistoryStore(tmp_path)
    store.append_series([replace(METER, first_start=START_SECONDS - 70 * 86_400)])
    block_counts = []
    for early_meters in ([], store.list_series()):
        schedule = create_schedule(unit="block", backlog_round_count=2)
        for round_number in range(2):
            schedule = exempt_absent_hours(schedule, round_number, early_meters)
        block_counts.append(
            sum(
                len(cohort.list_block_ends("later", START_HOUR - 70 * 24, START_HOUR))
                for cohort in schedule.list_cohorts(2)
            )
        )

    assert block_counts[0] == block_counts[1]
