"""No ordinary operation gives one meter a second entry in the ledger."""

import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from cerise.config.alliance import load_alliance
from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.ledger import LedgerConfirmation, get_ledger_path, load_ledger
from cerise.learning.privacy.name_review import Membership
from cerise.learning.training.update import UpdateProducer
from cerise.rounds.operator.trainers import create_trainer
from tests.learning.builders import START_SECONDS, create_random_state, create_schedule
from tests.support.clusters import create_cluster, format_topology, run_cerise, run_cerise_json

STATE = create_random_state()
MONTH_HOURS = 30 * 24


def create_month(name: str, month: int = 0, meter: int = 0) -> Series:
    values = np.random.default_rng([meter, month]).uniform(1, 9, MONTH_HOURS)
    start = START_SECONDS + 3600 * MONTH_HOURS * (month - 12)
    return Series(name, SeriesKind.LOAD, "kW", start, 3600, values)


class Operator:
    """An operator's data directory, whose rounds a test runs one by one."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.round_number = directory, 0
        self.store = HistoryStore(directory / DIRECTORY_NAME)
        self.start(Membership("first"))

    def start(self, membership: Membership) -> None:
        confirmation = LedgerConfirmation(True, 10**6)
        self.producer = UpdateProducer(self.directory, create_schedule(), confirmation, membership)

    def add_month(self, name: str, month: int = 0, meter: int = 0, **options: bool) -> None:
        self.store.append_series([create_month(name, month, meter)], **options)

    def count_eligible_sites(self) -> int:
        """Run the round that enters new sites and the next, and return how many may train."""
        for _ in range(2):
            self.producer.compute_update(STATE, self.round_number)
            self.round_number += 1
        return self.producer.eligible_count

    def count_entries(self) -> int:
        self.count_eligible_sites()
        return len(load_ledger(self.directory).schedule.first_round_by_site)

    def rename_meter(self, old_name: str, new_name: str) -> None:
        entries = load_ledger(self.directory).schedule.first_round_by_site
        self.store.rename_meter(old_name, new_name, lambda name: entries.get(compute_site_id(name)))


@pytest.fixture
def operator(tmp_path: Path) -> Operator:
    """An operator that has trained on the imported meter `depot-7`."""
    operator = Operator(tmp_path)
    operator.add_month("depot-7")
    assert operator.count_eligible_sites() == 1
    return operator


@pytest.mark.parametrize("has_trained", [False, True])
def test_older_history_of_a_forwarding_site(tmp_path: Path, has_trained: bool) -> None:
    operator = Operator(tmp_path)
    operator.add_month("site-7", 1, is_forwarded=True)
    assert not has_trained or operator.count_eligible_sites() == 1

    operator.add_month("utility name")

    assert operator.count_entries() == 1
    operator.rename_meter("utility name", "site-7")
    assert operator.count_entries() == operator.count_eligible_sites() == 1
    assert operator.store.read_series("site-7").count_values() == 2 * MONTH_HOURS


def test_removal_and_import_under_a_corrected_name(operator: Operator) -> None:
    operator.store.remove_series(["depot-7"])
    operator.add_month("harbour")

    assert (operator.count_entries(), operator.count_eligible_sites()) == (1, 0)
    operator.rename_meter("harbour", "depot-7")
    operator.rename_meter("depot-7", "harbour")
    assert operator.count_entries() == operator.count_eligible_sites() == 1


def test_removed_site_that_forwards_under_a_new_token(tmp_path: Path) -> None:
    operator = Operator(tmp_path)
    operator.add_month("site-7", is_forwarded=True)
    operator.count_eligible_sites()
    operator.store.remove_series(["site-7"])

    operator.add_month("site-8", is_forwarded=True)

    assert operator.count_entries() == 1


@pytest.mark.parametrize("name", ["Depot-7", "DEPOT_07"])
def test_next_file_spells_the_name_differently(operator: Operator, name: str) -> None:
    operator.add_month(name, 1)

    assert operator.count_entries() == 1
    operator.rename_meter("depot-7", name)
    assert operator.count_entries() == operator.count_eligible_sites() == 1
    assert [each.name for each in operator.store.list_series()] == [name]


def test_other_letter_case_is_unconfirmed_before_any_training(tmp_path: Path) -> None:
    operator = Operator(tmp_path)
    for meter, name in enumerate(["depot-7", "Depot 7", "depot-8"]):
        operator.add_month(name, meter=meter)

    assert operator.store.list_unconfirmed_names() == {"Depot 7"}


@pytest.mark.parametrize("starts_first", [False, True])
def test_wiped_disk_resumes_known_names_only(operator: Operator, starts_first: bool) -> None:
    # The round log restores the ledger.
    shutil.rmtree(operator.directory / DIRECTORY_NAME)
    assert not starts_first or operator.count_eligible_sites() == 0

    operator.add_month("harbour", 1)
    operator.add_month("depot-7")

    assert operator.count_entries() == operator.count_eligible_sites() == 1
    assert operator.store.list_unconfirmed_names() == {"harbour"}


@pytest.mark.parametrize("keeps_history", [False, True])
def test_operator_that_joins_again_without_its_ledger(
    operator: Operator, keeps_history: bool
) -> None:
    get_ledger_path(operator.directory).unlink()
    if not keeps_history:
        shutil.rmtree(operator.directory / DIRECTORY_NAME)
        operator.add_month("depot-7")

    operator.start(Membership("second", has_former_operator=not keeps_history))

    assert operator.count_entries() == 0


def test_operator_that_joins_again_with_its_ledger_goes_on(operator: Operator) -> None:
    operator.start(Membership("second", has_former_operator=True))

    assert operator.count_entries() == operator.count_eligible_sites() == 1


def test_new_meters_train_once_known_or_confirmed(tmp_path: Path) -> None:
    operator = Operator(tmp_path)
    for meter in (1, 2):
        operator.add_month(f"site-{meter}", meter=meter, is_forwarded=True)
        assert operator.count_eligible_sites() == meter

    operator.add_month("depot", meter=3)
    assert operator.count_eligible_sites() == 2
    operator.store.confirm_meters(["depot"])
    assert operator.count_eligible_sites() == 3


def test_old_name_of_a_renamed_meter_does_not_share_its_entry(operator: Operator) -> None:
    operator.rename_meter("depot-7", "harbour")
    operator.add_month("depot-7", 1)

    assert operator.count_entries() == operator.count_eligible_sites() == 1


def test_rename_keeps_the_target_s_readings_and_refuses_a_price(operator: Operator) -> None:
    expected = operator.store.read_series("depot-7")
    operator.add_month("other", meter=1)
    operator.store.append_series([replace(expected, name="price", kind=SeriesKind.PRICE)])

    with pytest.raises(InputError, match="expected a load"):
        operator.rename_meter("other", "price")
    operator.rename_meter("other", "depot-7")

    np.testing.assert_array_equal(operator.store.read_series("depot-7").values, expected.values)


def test_commands_report_confirm_and_rename(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "grid", format_topology(operator_count=10, settings=""))
    node = cluster.get_node_directory("operator-op0")
    operator, option = Operator(node.data_directory), ("--cluster", node.path)
    operator.add_month("depot-7")
    operator.count_eligible_sites()
    (path := tmp_path / "next.csv").write_text(
        "time,DEPOT_07 [kW],harbour [kW]\n2027-01-01T00:00Z,1,2\n2027-01-01T01:00Z,3,4\n"
    )

    imported = run_cerise_json("data", "import", path, *option)
    assert "2 unconfirmed meters" in run_cerise("policy", "budget", *option).stdout
    run_cerise("data", "rename", "DEPOT_07", "depot-7", *option)
    confirmed = run_cerise_json("data", "confirm", "--all", *option)

    assert imported["unconfirmed_names"] == ["DEPOT_07", "harbour"]
    assert confirmed["confirmed_names"] == ["harbour"]
    assert list(operator.store.list_training_meters()) == ["depot-7", "harbour"]


@pytest.mark.parametrize("is_one_import", [False, True])
@pytest.mark.parametrize("months", [{"old": [0], "new": [1]}, {"old": [0, 2], "new": [1]}])
def test_names_without_a_common_day_before_any_training(
    tmp_path: Path, months: dict[str, list[int]], is_one_import: bool
) -> None:
    operator = Operator(tmp_path)
    parts = [create_month(name, month) for name in months for month in months[name]]
    parts += [create_month("other meter", month, meter=1) for month in range(3)]

    for batch in [parts] if is_one_import else [parts[-3:], *([part] for part in parts[:-3])]:
        operator.store.append_series(batch)

    assert operator.count_entries() == 2
    assert operator.store.list_unconfirmed_names() in ({"old"}, {"new"})


def test_closed_meter_does_not_keep_later_ones_from_training(tmp_path: Path) -> None:
    operator = Operator(tmp_path)

    operator.store.append_series(
        [create_month("closed"), create_month("a", 2, meter=1), create_month("b", 2, meter=2)]
    )

    assert operator.store.list_unconfirmed_names() == {"closed"}


def test_renamed_forwarding_site_after_a_wiped_disk(tmp_path: Path) -> None:
    operator = Operator(tmp_path)
    operator.add_month("site-7", is_forwarded=True)
    operator.count_eligible_sites()
    operator.rename_meter("site-7", "site-8")
    shutil.rmtree(operator.directory / DIRECTORY_NAME)

    operator.add_month("site-8", is_forwarded=True)

    assert operator.count_entries() == 1


def test_new_forwarding_site_trains_once_all_sites_are_back_after_a_wiped_disk(
    tmp_path: Path,
) -> None:
    operator = Operator(tmp_path)
    operator.add_month("site-1", meter=1, is_forwarded=True)
    operator.count_eligible_sites()
    shutil.rmtree(operator.directory / DIRECTORY_NAME)
    assert operator.count_eligible_sites() == 0

    for meter in (1, 2):
        operator.add_month(f"site-{meter}", meter=meter, is_forwarded=True)
        assert operator.count_eligible_sites() == meter


@pytest.mark.parametrize("keeps_history", [False, True])
def test_operator_that_joins_again_with_an_outdated_ledger(
    tmp_path: Path, keeps_history: bool
) -> None:
    operator, path = Operator(tmp_path), get_ledger_path(tmp_path)
    operator.add_month("site-1", meter=1, is_forwarded=True)
    operator.count_eligible_sites()
    backup = path.read_bytes()
    operator.add_month("site-2", meter=2, is_forwarded=True)
    assert operator.count_eligible_sites() == 2
    path.write_bytes(backup)
    if not keeps_history:
        shutil.rmtree(tmp_path / DIRECTORY_NAME)
        for meter in (1, 2):
            operator.add_month(f"site-{meter}", meter=meter, is_forwarded=True)

    operator.start(Membership("second", is_added=not keeps_history))

    assert operator.count_entries() == operator.count_eligible_sites() == 1


@pytest.mark.parametrize("names", [("depot-7", "harbour"), ("harbour", "depot-7")])
def test_merge_after_a_wrong_confirmation_keeps_the_earlier_entry(
    operator: Operator, names: tuple[str, str]
) -> None:
    operator.add_month("harbour", 1)
    operator.store.confirm_meters(["harbour"])
    assert operator.count_entries() == 2

    operator.rename_meter(*names)

    assert operator.store.list_training_meters()[names[1]].name == "depot-7"


def test_rename_from_a_removed_name_takes_its_entry(operator: Operator) -> None:
    operator.store.remove_series(["depot-7"])
    operator.add_month("harbour")

    with pytest.raises(InputError, match="no stored series is named 'depot-8'"):
        operator.rename_meter("depot-8", "harbour")
    operator.rename_meter("depot-7", "harbour")

    assert operator.count_entries() == operator.count_eligible_sites() == 1


def test_rename_before_the_ledger_is_restored(operator: Operator) -> None:
    shutil.rmtree(operator.directory / DIRECTORY_NAME)
    operator.add_month("harbour")

    operator.store.rename_meter("harbour", "depot-7", lambda _: None)

    assert operator.count_entries() == operator.count_eligible_sites() == 1


@pytest.mark.parametrize(("operator_index", "expected_count"), [(9, 1), (10, 0)])
def test_operator_that_is_added_before_its_old_name_leaves(
    tmp_path: Path, operator_index: int, expected_count: int
) -> None:
    cluster = create_cluster(tmp_path / "grid", format_topology(operator_count=10, settings=""))
    (cluster.path / "topology.toml").write_text(format_topology(operator_count=11, settings=""))
    run_cerise("member", "apply", "--cluster", cluster.path)
    operator = Operator(tmp_path / "data")
    operator.add_month("depot-7")

    operator.producer = create_trainer(
        load_alliance(cluster.path), operator_index, operator.directory, LedgerConfirmation(True, 9)
    )

    assert operator.count_entries() == expected_count
