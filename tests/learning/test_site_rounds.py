"""A site's rounds over the years, and what they cost."""

import json
import struct
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from cerise.config.added_settings import merge_added_settings
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore, SeriesSummary
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.accounts import SiteAccounts
from cerise.learning.privacy.budget import compute_budget, compute_site_epsilon
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.encrypted_ledger import decrypt_ledger, encrypt_ledger
from cerise.learning.privacy.ledger import (
    Entrant,
    LedgerConfirmation,
    get_ledger_path,
    load_ledger,
    register_sites,
)
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Span, sample_units
from tests.learning.builders import START_HOUR, START_SECONDS, create_schedule, store_registered
from tests.support.clusters import create_cluster, format_topology, run_cerise_json

YEAR_ROUND_COUNT = 365 * 288
METER = SeriesSummary("a", SeriesKind.LOAD, "kW", "", 3600, 0, START_SECONDS)
SITE = Span.from_summary(METER)
KEY = bytes(32)


def enter_spans(schedule, round_number, spans, confirmed_round):
    entrants = [Entrant([span.name], span.has_start_history) for span in spans]
    return register_sites(schedule, round_number, entrants, confirmed_round)


@pytest.mark.parametrize("period_seconds", [300, 1234.5, 40_000])
@pytest.mark.parametrize("first_round", [0, 1, 251, 1440])
def test_first_year_stays_within_the_calibrated_rounds(period_seconds, first_round) -> None:
    schedule = replace(create_schedule(period_seconds), confirmed_round=first_round)
    rounds = range(first_round + int(365 * 86_400 / period_seconds))

    counts = Counter(schedule.find_calibration_count(first_round, number) for number in rounds)

    limit = schedule.site_rounds.first_year_round_count
    assert counts.keys() <= {None, limit} and limit - 1 <= counts[limit] <= limit
    assert sum(schedule.count_site_rounds(first_round, rounds)) == counts[limit]


def test_documented_rate_and_epsilon_by_year() -> None:
    schedule = create_schedule()
    round_count = schedule.site_rounds.first_year_round_count
    epsilons = [compute_site_epsilon(schedule, 0, n * YEAR_ROUND_COUNT - 1) for n in (1, 2, 5, 10)]

    assert round_count == 1282
    assert calibrate_sampling_rate(schedule.settings, round_count) == pytest.approx(0.03, abs=1e-3)
    assert epsilons == pytest.approx([3.0, 3.4, 4.5, 5.9], abs=0.06)


def test_sites_start_together_and_only_with_30_days() -> None:
    schedule = create_schedule()
    for number in (5, 300, 500, 575, 576):
        sites = [Span(str(number), 0, 30 * 24), Span("short", 0, 30 * 24 - 1)]
        schedule = enter_spans(schedule, number, sites, number)

    assert list(schedule.first_round_by_site.values()) == [6, 576, 576, 576, 864]


def test_old_and_new_sites_meet_in_the_daily_round_on_their_last_year(monkeypatch) -> None:
    monkeypatch.setattr("cerise.learning.privacy.sampling.calibrate_sampling_rate", lambda *_: 1)
    schedule = enter_spans(create_schedule(), -1, [SITE], 10**6)
    sites = [SITE, SITE._replace(name="b")]
    schedule = enter_spans(schedule, YEAR_ROUND_COUNT - 600, sites, 0)
    rounds = range(YEAR_ROUND_COUNT, YEAR_ROUND_COUNT + 288)

    samples = [sample_units(sites, schedule, number, SecureRandom(KEY)) for number in rounds]

    assert Counter(sample.eligible_count for sample in samples) == {2: 1, 1: 7, 0: 280}
    assert {unit[1:] for each in samples for unit in each.units} == {
        (START_HOUR - 8760, START_HOUR)
    }


def test_manifest_of_release_0_2_keeps_its_lifetime_budget() -> None:
    topology = {"privacy": {}, "added_settings": {"privacy": {"budget_start": "first-use"}}}

    merge_added_settings(topology)

    assert topology["privacy"] == {"budget_start": "first-use", "budget_period": "lifetime"}


def test_version_3_ledger_stays_spent_until_the_operator_opts_in(tmp_path: Path) -> None:
    settings = '[training]\n[privacy]\nbudget_period = "lifetime"'
    cluster = create_cluster(tmp_path, format_topology(operator_count=10, settings=settings))
    node = cluster.get_node_directory("operator-op0")
    directory, schedule = node.data_directory, create_schedule(budget_period="lifetime")
    stored = msgspec.to_builtins(schedule) | {"first_round_by_site": {compute_site_id("a"): 1}}
    del stored["settings"]["budget_period"], stored["opt_in_round"]
    get_ledger_path(directory).parent.mkdir(parents=True)
    document = {"format_version": 3, "schedule": stored, "last_round": 400}
    get_ledger_path(directory).write_text(json.dumps(document))

    meter = Series("a", SeriesKind.LOAD, "kW", START_SECONDS, 3600, np.ones(720))
    store_registered(HistoryStore(directory / DIRECTORY_NAME), [meter])

    def run_round(number: int) -> tuple[int, str, float]:
        accounts = SiteAccounts(directory, schedule, LedgerConfirmation(True, number - 1))
        charged = accounts.charge_round(number, SecureRandom())
        (budget,) = charged.budgets
        count = sample_units(charged.sites, charged.schedule, number, SecureRandom()).eligible_count
        return count, budget.state, round(budget.epsilon_spent, 1)

    run_cerise_json("policy", "opt-in", "--cluster", node.path, "--preview")
    assert run_round(576) == run_round(YEAR_ROUND_COUNT) == (0, "retired", 3.0)
    assert run_cerise_json("policy", "opt-in", "--cluster", node.path)["opted_in"]
    assert run_round(YEAR_ROUND_COUNT + 288) == (1, "eligible", 3.0)
    assert run_round(2 * YEAR_ROUND_COUNT) == (1, "eligible", 3.4)
    ledger = load_ledger(directory)
    assert decrypt_ledger(encrypt_ledger(ledger, KEY), KEY, schedule) == ledger


def test_budget_includes_what_removed_sites_have_spent() -> None:
    first_rounds = {compute_site_id(name): first for name, first in (("a", 288), ("old", 1))}
    schedule = replace(create_schedule(), first_round_by_site=first_rounds | {"unstarted": 576})

    budgets = compute_budget([["a"]], schedule, 300)

    assert [(each.state, each.unit_count, each.epsilon_spent) for each in budgets] == [
        ("eligible", 1, compute_site_epsilon(schedule, 288, 300)),
        ("removed", 1, compute_site_epsilon(schedule, 1, 300)),
    ]


def test_encrypted_ledger_of_version_1_is_read() -> None:
    plaintext = struct.pack("<qqI6sI", 9, 8, 1, bytes(6), 3).ljust(20 + 163_840, b"\0")
    data = b"\x01" + bytes(12) + AESGCM(KEY).encrypt(bytes(12), plaintext, b"\x01")

    schedule = decrypt_ledger(data, KEY, create_schedule(budget_period="lifetime")).schedule

    assert (schedule.first_round_by_site, schedule.opt_in_round) == ({"0" * 12: 3}, None)
