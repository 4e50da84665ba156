"""Neither corruption nor a removal lowers what the ledger has charged."""

import contextlib
import json

import pytest
from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.budget import compute_budget, estimate_site_epsilon
from cerise.learning.privacy.ledger import (
    Ledger,
    charge_round,
    get_ledger_path,
    load_ledger,
    save_ledger,
)
from cerise.learning.synthetic import generate_history
from tests.learning.builders import START_SECONDS
from tests.learning.test_privacy import create_schedule


def save_site_ledger(directory):
    schedule = replace(create_schedule(unit="site"), first_round_by_site={"0123456789ab": 40})
    save_ledger(directory, ledger := Ledger(schedule=schedule, last_round=77))
    return ledger


def test_no_flipped_bit_changes_the_ledger(tmp_path):
    expected, path = save_site_ledger(tmp_path), get_ledger_path(tmp_path)
    content = path.read_bytes()

    for bit_index in range(8 * len(content)):
        corrupted = bytearray(content)
        corrupted[bit_index // 8] ^= 1 << bit_index % 8
        path.write_bytes(corrupted)
        with contextlib.suppress(StorageError):
            assert load_ledger(tmp_path) == expected


def test_ledger_without_a_checksum_is_read(tmp_path):
    expected, path = save_site_ledger(tmp_path), get_ledger_path(tmp_path)
    document = json.loads(path.read_bytes())
    path.write_text(json.dumps({key: document[key] for key in Ledger.__struct_fields__}))

    assert load_ledger(tmp_path) == expected


@pytest.mark.parametrize(
    "settings", [{"unit": "block"}, {"unit": "site", "budget_start": "backlog"}]
)
@pytest.mark.parametrize("removed_count", [1, 2])
def test_removed_site_keeps_its_epsilon(tmp_path, settings, removed_count):
    store, initial = HistoryStore(tmp_path / DIRECTORY_NAME), create_schedule(**settings)
    store.append_series(generate_history("a", "north", START_SECONDS, 2, 40))
    meters = list(store.list_training_meters().values())
    schedule = charge_round(tmp_path, initial, 20, meters)
    (before,) = compute_budget(meters, schedule, 20)

    meters = meters[removed_count:]
    charge_round(tmp_path, initial, 21, meters)
    schedule = load_ledger(tmp_path).schedule

    budgets = compute_budget(meters, schedule, 21)
    assert budgets[-1].state == "removed"
    assert budgets[-1].epsilon_spent >= before.epsilon_spent > 0
    assert sum(budget.unit_count for budget in budgets) == before.unit_count
    assert estimate_site_epsilon(meters, schedule, 21) > 0
