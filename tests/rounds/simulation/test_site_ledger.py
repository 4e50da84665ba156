"""A site has one budget, whatever happens to its operator's disk."""

from collections import defaultdict

import msgspec
import pytest

from cerise.config.privacy import PrivacySettings
from cerise.config.topology_file import load_topology
from cerise.learning.history.store import HistoryStore
from cerise.learning.privacy import sampling, site_rounds
from cerise.learning.privacy.ledger import get_ledger_path, is_ledger_outdated, load_ledger
from cerise.learning.synthetic import generate_history
from cerise.rounds import protocol
from cerise.rounds.aggregator.server import CallDispatcher
from tests.learning.builders import store_registered
from tests.rounds.simulation import alliance as alliance_module
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.checker import ExpectedModel, PromiseChecker

ROUND_COUNT = 2


@pytest.fixture
def rounds_by_site(monkeypatch: pytest.MonkeyPatch) -> dict[str, list[int]]:
    """The rounds in which each site, by the first letter of its name, was eligible."""
    rounds, list_units = defaultdict(list), sampling._list_eligible_units

    def record_units(sites, schedule, round_number):
        groups = list(list_units(sites, schedule, round_number))
        for unit in (unit for units, _ in groups for unit in units):
            rounds[unit.name[0]].append(round_number)
        return groups

    monkeypatch.setattr(sampling, "_list_eligible_units", record_units)
    return rounds


@pytest.fixture
def alliance(monkeypatch: pytest.MonkeyPatch):
    def record_model(checker, model) -> None:
        checker.model_by_round[model.round_number] = ExpectedModel(model.certificate, (), b"", b"")

    # The checker cannot recompute a model that has secret noise.
    monkeypatch.setattr(PromiseChecker, "_check_new_model", record_model)
    monkeypatch.setattr(PromiseChecker, "check_served_model", lambda *_: None)
    privacy = PrivacySettings(backlog_round_count=ROUND_COUNT)
    topology = msgspec.structs.replace(load_topology(), privacy=privacy)
    monkeypatch.setattr(alliance_module, "load_topology", lambda: topology)
    with simulate_alliance(0, 3, 10, msgspec.structs.replace(SETTINGS, trainer="policy")) as result:
        yield result


def import_sites(alliance, *names: str) -> None:
    store = HistoryStore(alliance.operators[0].directory / "history")
    for name in names:
        history = generate_history(name, "north", alliance.manifest.start_time_seconds, 1, 30)
        store_registered(store, history[1:])


def run_rounds(alliance, count: int) -> None:
    alliance.simulation.run_for(count * SETTINGS.period_seconds)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_site_starts_at_its_import_and_no_disk_refunds_it(
    alliance, rounds_by_site, disk: str
) -> None:
    operator = alliance.operators[0]
    run_rounds(alliance, ROUND_COUNT + 1)
    backup = operator.copy_disk() if disk == "old" else {}
    import_sites(alliance, "a")
    run_rounds(alliance, 4)
    assert len(rounds_by_site["a"]) == ROUND_COUNT

    operator.restore_disk(backup)
    import_sites(alliance, "a", "b")
    operator.start()
    run_rounds(alliance, 9)

    assert [len(rounds_by_site[name]) for name in "ab"] == [ROUND_COUNT] * 2
    ledgers = alliance.get_leader_state().ledgers
    assert len(ledgers) == 10 and len(set(map(len, ledgers.values()))) == 1


def test_outdated_copy_from_the_aggregators_grants_no_initial_rounds(
    alliance, rounds_by_site, monkeypatch: pytest.MonkeyPatch
) -> None:
    operator, dispatch_call = alliance.operators[0], CallDispatcher._dispatch_call
    run_rounds(alliance, 2)
    backup, outdated = operator.copy_disk(), alliance.get_leader_state().ledgers[0]
    import_sites(alliance, "a")
    run_rounds(alliance, 4)

    async def return_outdated_ledger(dispatcher, index, call):
        is_ledger = isinstance(call, protocol.GetLedger)
        return outdated if is_ledger else await dispatch_call(dispatcher, index, call)

    monkeypatch.setattr(CallDispatcher, "_dispatch_call", return_outdated_ledger)
    operator.restore_disk(backup)
    import_sites(alliance, "a", "b")
    operator.start()
    restart_round = alliance.get_clock_round()
    run_rounds(alliance, 4)

    assert [len(rounds_by_site[name]) for name in "ab"] == [ROUND_COUNT, 0]
    assert any("no current privacy ledger" in line for line in alliance.log_lines)
    # The operator still sends noise, which the quorum of 10 needs.
    assert max(alliance.checker.model_by_round) > restart_round + 1


def test_ledger_that_is_deleted_under_a_running_operator_is_restored(
    alliance, rounds_by_site
) -> None:
    import_sites(alliance, "a")
    run_rounds(alliance, 4)

    (alliance.operators[0].directory / "privacy" / "ledger.json").unlink()
    run_rounds(alliance, 3)

    assert len(rounds_by_site["a"]) == ROUND_COUNT


def test_restoring_every_operator_refunds_nothing(alliance, rounds_by_site) -> None:
    run_rounds(alliance, 1)
    backups = [operator.copy_disk() for operator in alliance.operators]
    import_sites(alliance, "a")
    run_rounds(alliance, 4)

    for operator, backup in zip(alliance.operators, backups, strict=True):
        operator.restore_disk(backup)
        operator.start()
    import_sites(alliance, "a")
    run_rounds(alliance, 4)

    assert len(rounds_by_site["a"]) == ROUND_COUNT


def test_corrupt_ledger_is_replaced_by_the_aggregators_copy(alliance, rounds_by_site) -> None:
    operator = alliance.operators[0]
    import_sites(alliance, "a")
    run_rounds(alliance, 5)
    operator.crash()
    path = get_ledger_path(operator.directory)
    (site_id,) = load_ledger(operator.directory).schedule.first_round_by_site
    path.write_text(path.read_text().replace(site_id, "0" * len(site_id)))

    operator.start()
    run_rounds(alliance, 5)

    assert len(rounds_by_site["a"]) == ROUND_COUNT
    assert load_ledger(operator.directory).schedule.first_round_by_site.keys() == {site_id}


def test_ledger_is_restored_without_a_quorum(alliance) -> None:
    operator = alliance.operators[0]
    import_sites(alliance, "a")
    run_rounds(alliance, 4)
    alliance.operators[1].crash()

    operator.restore_disk({})
    operator.start()
    run_rounds(alliance, 1)

    assert len(load_ledger(operator.directory).schedule.first_round_by_site) == 1
    # The aggregators may have been restored too, which only the other operators' receipts show.
    assert is_ledger_outdated(operator.directory)

    alliance.operators[1].start()
    run_rounds(alliance, 4)

    assert not is_ledger_outdated(operator.directory)


def test_confirmed_site_trains_after_the_loss_of_every_ledger(
    alliance, rounds_by_site, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A day has 8 rounds.
    monkeypatch.setattr(site_rounds, "DAY_SECONDS", 8 * SETTINGS.period_seconds)
    operator, dispatch_call = alliance.operators[0], CallDispatcher._dispatch_call
    run_rounds(alliance, 3)

    async def return_no_ledger(dispatcher, index, call):
        is_ledger = isinstance(call, protocol.GetLedger)
        return b"" if is_ledger else await dispatch_call(dispatcher, index, call)

    monkeypatch.setattr(CallDispatcher, "_dispatch_call", return_no_ledger)
    operator.restore_disk({})
    import_sites(alliance, "b")
    operator.start()
    run_rounds(alliance, 15)

    assert rounds_by_site["b"] == [8, 16]
