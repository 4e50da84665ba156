"""Alliances with `unit = "block"` or `budget_start = "backlog"` train by site."""

import json

import msgspec
import pytest

from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.encrypted_ledger import decrypt_ledger, encrypt_ledger
from cerise.learning.privacy.ledger import get_ledger_path, get_opt_in_path, load_ledger
from tests.learning.builders import START_HOUR, create_schedule
from tests.learning.operators import MONTH_HOURS, Operator, create_month

MONTH_ROUND_COUNT = 30 * 288


def create_operator(directory, unit, last_round, **records):
    """Return an operator with a ledger in the format of release 0.1.0."""
    schedule = create_schedule(unit=unit, budget_start="backlog", budget_period="lifetime")
    stored = msgspec.to_builtins(schedule)
    stored = {key: stored[key] for key in ("settings", "start_seconds", "period_seconds")}
    del stored["settings"]["budget_start"], stored["settings"]["budget_period"]
    document = {"format_version": 2, "schedule": stored | records, "last_round": last_round}
    get_ledger_path(directory).parent.mkdir(parents=True)
    get_ledger_path(directory).write_text(json.dumps(document))
    return Operator(directory, schedule)


def add_months(operator, name, months, meter=0):
    operator.forward(*(create_month(name, month, meter) for month in months))
    operator.confirm(name, is_new=True)


def test_converted_site_trains_after_30_days_on_later_readings_only(tmp_path):
    operator = create_operator(tmp_path, "block", 5)
    add_months(operator, "a", range(10, 13))
    assert operator.run_round(MONTH_ROUND_COUNT) == set()
    assert operator.run_round(2 * MONTH_ROUND_COUNT - 288) == set()
    assert operator.get_first_round("a") is None
    assert [(each.origin, each.epsilon_spent) for each in operator.charged.budgets][-1] == (
        "block",
        3,
    )

    add_months(operator, "a", [13])
    operator.run_round(2 * MONTH_ROUND_COUNT - 1)

    for day_count in (0, 5, 400):
        assert operator.run_round(2 * MONTH_ROUND_COUNT + 288 * day_count) == {"a"}
    assert operator.charged.sites == [("a", START_HOUR + MONTH_HOURS, START_HOUR + 2 * MONTH_HOURS)]
    ledger = load_ledger(tmp_path)
    assert decrypt_ledger(encrypt_ledger(ledger, bytes(32)), bytes(32), operator.schedule) == ledger


def test_converted_site_does_not_train_without_the_round_of_the_conversion(tmp_path):
    operator = create_operator(tmp_path, "block", 5)
    add_months(operator, "a", range(10, 16))
    operator.confirmation.is_current = False

    assert operator.run_round(5 * MONTH_ROUND_COUNT) == set()


@pytest.mark.parametrize("has_early_site", [False, True])
def test_one_site_does_not_spend_the_block_rounds_of_another(tmp_path, has_early_site):
    operator = create_operator(tmp_path, "block", -1)
    if has_early_site:
        add_months(operator, "early", range(10, 13), meter=1)
    for number in (0, MONTH_ROUND_COUNT - 1, MONTH_ROUND_COUNT):
        operator.run_round(number)

    add_months(operator, "later", range(10, 13))
    operator.run_round(2 * MONTH_ROUND_COUNT - 1)

    for offset in (0, 287):
        assert "later" in operator.run_round(2 * MONTH_ROUND_COUNT + offset)


@pytest.mark.parametrize(("exempt_rounds", "end_round"), [(None, 288), ((4, 43), 328)])
def test_backlog_site_finishes_its_rounds_and_goes_on_after_an_opt_in(
    tmp_path, exempt_rounds, end_round
):
    exemptions = [
        {"first_round": first, "last_round": last, "after_hour": 0, "last_hour": 2**31}
        for first, last in filter(None, [exempt_rounds])
    ]
    operator = create_operator(tmp_path, "site", 100, exemptions=exemptions)
    add_months(operator, "a", [11])

    eligible = [operator.run_round(n) for n in (100, 101, end_round - 1, end_round, 576)]

    assert eligible == [set(), {"a"}, {"a"}, set(), set()]
    assert operator.charged.budgets[0].epsilon_spent == pytest.approx(3, abs=0.05)
    get_opt_in_path(tmp_path).touch()
    assert operator.run_round(864) == {"a"}


def test_backlog_grants_a_budget_only_to_a_site_without_earlier_readings(tmp_path):
    hours_by_site = {compute_site_id("removed"): (0, START_HOUR - 900, START_HOUR)}
    operator = create_operator(tmp_path, "site", 1000, hours_by_site=hours_by_site)
    for meter, (name, months) in enumerate({"old": [11, 12], "removed": [12], "new": [12]}.items()):
        add_months(operator, name, months, meter)

    operator.run_round(MONTH_ROUND_COUNT - 1)

    assert operator.run_round() == {"new"}
    assert operator.run_round(MONTH_ROUND_COUNT + 288) == set()
