"""Meters keep their budgets through an upgrade, a return to 0.4.0 and a restored backup."""

import json
import os
import shutil
import subprocess
import sys
from dataclasses import replace

import pytest

from cerise.learning.history.series import SeriesKind
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.encrypted_ledger import decrypt_ledger, encrypt_ledger
from cerise.learning.privacy.ledger import load_ledger
from cerise.rounds.operator.trainers import create_privacy_schedule
from tests.compatibility.support import extract_release
from tests.learning.builders import create_schedule
from tests.learning.operators import MALO, MPAN, Operator, create_month
from tests.support.clusters import run_cerise_json

# It runs under release 0.4.0, and then executes the test's statements.
RELEASE_SCRIPT = """
import json, sys
from pathlib import Path
import numpy as np
from cerise.config.privacy import PrivacySettings
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import HistoryStore
from cerise.learning.privacy.eligibility import PrivacySchedule, compute_site_id
from cerise.learning.privacy.ledger import LedgerConfirmation, load_ledger
from cerise.learning.privacy.name_review import Membership
from cerise.learning.training import update

directory, start = Path(sys.argv[1]), 1_800_000_000
store = HistoryStore(directory / "history")
schedule = PrivacySchedule(PrivacySettings(**json.loads(sys.argv[2])), start, 300)
confirmation = LedgerConfirmation(True, 10**9)
producer = update.UpdateProducer(directory, schedule, confirmation, Membership("first"))
producer._mechanism.compute_update = lambda *_: None

def add(meter_by_name, month=0, hour_count=720, **options):
    first_start = start + 3600 * 720 * (month - 12)
    values = lambda meter: np.random.default_rng([meter, month]).uniform(1, 9, hour_count)
    store.append_series(
        [Series(name, SeriesKind.LOAD, "kW", first_start, 3600, values(meter))
         for name, meter in meter_by_name.items()], **options)

def rename(old_name, new_name):
    entries = load_ledger(directory).schedule.first_round_by_site
    store.rename_meter(old_name, new_name, lambda name: entries.get(compute_site_id(name)))

def run(*round_numbers):
    for round_number in round_numbers:
        producer.compute_update(None, round_number)

exec(sys.argv[3])
entries = load_ledger(directory).schedule.first_round_by_site
print(json.dumps({
    "first_rounds": {name: entries.get(compute_site_id(meter.name))
                     for name, meter in store.list_training_meters().items()},
    "eligible_count": producer.eligible_count,
    "epsilon": max((each.epsilon_spent for each in producer.budgets), default=0),
}))
"""


@pytest.fixture
def run_release(pytestconfig, tmp_path):
    source = extract_release(pytestconfig, "415c508") / "src"

    def run_statements(statements, **settings):
        arguments = [RELEASE_SCRIPT, tmp_path / "data", json.dumps(settings), statements]
        environment = os.environ | {"PYTHONPATH": str(source)}
        return json.loads(
            subprocess.check_output([sys.executable, "-c", *arguments], env=environment)
        )

    return run_statements


def get_first_rounds(operator):
    """Return the first round of each registered series."""
    ids = operator.store.list_privacy_ids()
    return {name: operator.get_first_round(key) for name, key in ids.items() if key}


def get_epsilon(operator):
    return max(budget.epsilon_spent for budget in operator.charged.budgets)


FLEET_STATEMENTS = """
add({"depot": 0, "hall": 1, "closed": 2}); run(1, 2)
rename("hall", "harbour"); store.remove_series(["closed"])
add({"hall": 3, "unconfirmed": 4}); add({"site-1": 5}, is_forwarded=True)
add({"young": 6}, hour_count=72)
store.confirm_meters(["hall", "site-1", "young"]); run(10, 11, 20)
"""


def test_every_meter_that_trained_goes_on_with_its_budget(run_release, tmp_path):
    old = run_release(FLEET_STATEMENTS)
    expected = {"depot": 2, "harbour": 2, "hall": 11, "site-1": 11, "young": None}
    assert old["first_rounds"] == expected
    backup = shutil.copytree(tmp_path / "data" / "history", tmp_path / "backup")
    operator = Operator(tmp_path / "data")

    assert len(operator.run_round(21)) == old["eligible_count"] == 4
    assert get_first_rounds(operator) == expected
    assert get_epsilon(operator) > old["epsilon"]
    assert operator.store.list_unconfirmed_names() == {"unconfirmed"}
    # It has a meter's second comparison in release 0.4.0.
    operator.store.append_series([create_month("young", meter=6)])
    assert len(operator.list_eligible()) == 5

    operator.confirm("harbour", privacy_id=MALO)
    operator.run_round()
    shutil.rmtree(tmp_path / "data" / "history")
    shutil.copytree(backup, tmp_path / "data" / "history")
    assert len(operator.list_eligible()) == 4
    assert get_first_rounds(operator) == expected | {"young": 23}


@pytest.mark.parametrize("has_round", [False, True])
def test_operator_goes_back_and_upgrades_again(run_release, tmp_path, has_round):
    run_release('add({"depot": 0, "hall": 1}); run(1, 2)')
    operator = Operator(tmp_path / "data")
    operator.forward(*(create_month(f"site-{number}", meter=number + 1) for number in (1, 2, 3)))
    operator.confirm("depot", "site-1", privacy_id=MALO)
    operator.confirm("site-2", "site-4", privacy_id=MPAN)
    if has_round:
        operator.run_round(9)

    old = run_release("run(9, 10)")

    # One series of each ID trains, and the unregistered site-3 does not.
    assert old["first_rounds"] == {"hall": 2, "site-1": 2, "site-2": 10}
    assert old["eligible_count"] == 3

    run_release(
        'rename("hall", "harbour"); rename("site-2", "yard"); store.confirm_meters(["site-3"]); '
        'add({"site-5": 9}, month=3, is_forwarded=True); run(11, 12)'
    )
    assert operator.run_round(13) == {MALO, MPAN, "hall", "site-3"}
    expected = {"depot": 2, "site-1": 2, "harbour": 2, "yard": 10, "site-3": 12}
    assert get_first_rounds(operator) == expected


def test_either_release_reads_the_encrypted_ledger_of_the_other(run_release, tmp_path):
    run_release('add({"depot": 0}); run(1, 2)')
    operator, path = Operator(tmp_path / "data"), tmp_path / "copy"
    operator.confirm("depot", privacy_id=MALO)
    operator.run_round(3)
    ledger = load_ledger(operator.directory)
    path.write_bytes(encrypt_ledger(ledger, bytes(32)))

    run_release(
        "from cerise.learning.privacy import encrypted_ledger as copies; run(4); "
        'path = directory.parent / "copy"; '
        "ledger = copies.decrypt_ledger(path.read_bytes(), bytes(32), schedule); "
        "path.write_bytes(copies.encrypt_ledger(ledger, bytes(32)))"
    )

    actual = decrypt_ledger(path.read_bytes(), bytes(32), operator.schedule).schedule
    assert actual.first_round_by_site == ledger.schedule.first_round_by_site
    assert (actual.opt_in_round, actual.conversion_round, actual.parent_by_site) == (None, None, {})
    operator.run_round(5)
    expected_parents = {compute_site_id(MALO): compute_site_id("depot")}
    assert load_ledger(operator.directory).schedule.parent_by_site == expected_parents


def test_renumbered_site_that_the_release_has_not_compared_yet_is_unregistered(
    run_release, tmp_path
):
    run_release(
        'add({"site-1": 0}, is_forwarded=True); run(1, 2); '
        'add({"site-2": 0, "site-3": 1}, 1, 240, is_forwarded=True); '
        'store.confirm_meters(["site-3"]); run(3)'
    )
    operator = Operator(tmp_path / "data")
    assert operator.store.list_unconfirmed_names() == {"site-2"}

    operator.forward(create_month("site-2", 1), create_month("site-3", 1, meter=1))

    assert operator.run_round(9) | operator.run_round(10) == {"site-1", "site-3"}


def test_migration_raises_the_capacity_to_fit(run_release, tmp_path):
    run_release('add({f"site-{n}": n for n in range(1100)}, 0, 2, is_forwarded=True); run(1)')
    operator = Operator(tmp_path / "data")

    operator.run_round(2)

    assert (operator.charged.site_capacity, operator.charged.unregistered_count) == (2048, 0)


def test_backlog_that_began_late_ends_in_the_same_round_in_either_release(run_release, tmp_path):
    settings = {"budget_start": "backlog", "backlog_round_count": 8}
    run_release('run(0, 1, 2); add({"depot": 0}, month=11); run(3, 4)', **settings)
    operator = Operator(tmp_path / "data", create_schedule(**settings))

    assert operator.run_round(5) == {"depot"}
    assert run_release("run(9)", **settings)["eligible_count"] == 1
    assert operator.run_round(10) == {"depot"}
    old = run_release("run(11)", **settings)
    assert (old["eligible_count"], operator.run_round(12)) == (0, set())
    assert get_epsilon(operator) == pytest.approx(old["epsilon"], abs=1e-3)


def test_every_archived_meter_is_registered_and_trains(stored):
    directory = stored.operator.data_directory
    ledger = load_ledger(directory)
    operator = Operator(directory, create_privacy_schedule(stored.alliance))
    names = {summary.name for summary in operator.store.list_series(SeriesKind.LOAD)}
    is_block = ledger.schedule.settings.unit == "block"

    shutil.copy(stored.path / "alliance.json", stored.operator.path)
    budget = run_cerise_json("policy", "budget", "--cluster", stored.operator.path)

    assert (budget["site_count"], budget["unconfirmed_count"]) == (2, 0)
    assert not is_block or budget["epsilon_spent"] == 3
    assert operator.store.list_privacy_ids() == {name: name for name in names}
    operator.run_round(ledger.last_round + 1)
    for meter, name in enumerate(names):
        # The archives have 20 days. These 30 follow the conversion of a block alliance.
        first_start = (int(stored.alliance.start_time_seconds) // 3600 + 2) * 3600
        operator.forward(replace(create_month(name, meter=meter), first_start=first_start))
    assert operator.list_eligible() == names
    for name in names:
        expected = ledger.schedule.first_round_by_site.get(compute_site_id(name))
        assert operator.get_first_round(name) == (expected or ledger.last_round + 3)
