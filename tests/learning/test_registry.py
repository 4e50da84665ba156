"""No ordinary operation gives one meter a second budget."""

import contextlib
import shutil
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.registration import confirm_series
from cerise.learning.history.series import SeriesKind
from cerise.learning.privacy.budget import compute_site_epsilon
from cerise.learning.privacy.encrypted_ledger import decrypt_ledger, encrypt_ledger
from cerise.learning.privacy.ledger import get_ledger_path, load_ledger, save_ledger
from tests.learning.builders import create_schedule
from tests.learning.operators import MALO, MONTH_HOURS, MPAN, Operator, create_month


@pytest.fixture
def operator(tmp_path):
    """An operator at which the meter `depot-7` has trained from round 4 on."""
    operator = Operator(tmp_path)
    operator.forward(create_month("depot-7"))
    assert operator.list_eligible() == set()
    operator.confirm("depot-7")
    assert operator.list_eligible() == {"depot-7"}
    return operator


def get_first_rounds(operator):
    return {key: operator.get_first_round(key) for key in operator.list_eligible()}


def wipe_history(operator):
    shutil.rmtree(operator.store.path.parent)


def remove_meter(operator):
    operator.store.remove_series(["depot-7"])


def test_real_id_takes_over_the_first_round_and_outlasts_the_history(operator):
    operator.confirm("depot-7", privacy_id=MALO)
    assert get_first_rounds(operator) == {MALO: 4}
    assert [(each.state, each.unit_count) for each in operator.charged.budgets] == [("eligible", 1)]

    wipe_history(operator)
    operator.forward(create_month("harbour", 1))
    operator.confirm("harbour", privacy_id=MALO)

    assert get_first_rounds(operator) == {MALO: 4}


def test_former_id_has_the_entry_for_a_history_backup_that_lacks_the_new_one(operator, tmp_path):
    operator.confirm("site-1")
    operator.forward(replace(create_month("site-1", meter=1), values=np.ones(9)))
    backup = shutil.copytree(operator.store.path.parent, tmp_path / "backup")
    operator.confirm("site-1", privacy_id=MALO)
    operator.forward(create_month("site-1", meter=1))
    first_round = get_first_rounds(operator)[MALO]

    wipe_history(operator)
    shutil.copytree(backup, operator.store.path.parent)
    operator.forward(create_month("site-1", meter=1))

    assert get_first_rounds(operator)["site-1"] == first_round


def test_id_that_is_assigned_before_the_ledger_is_restored_gets_the_name_s_entry(operator):
    path = get_ledger_path(operator.directory)
    ledger = path.read_bytes()
    path.unlink()
    wipe_history(operator)
    operator.forward(create_month("depot-7"))

    operator.confirm("depot-7", privacy_id=MALO)
    path.write_bytes(ledger)

    assert get_first_rounds(operator) == {MALO: 4}
    operator.confirm("site-1")


def test_new_id_of_one_series_applies_to_all_that_share_its_budget(operator):
    operator.forward(create_month("hall", meter=1))
    operator.confirm("hall", privacy_id="depot-7")

    operator.confirm("hall", privacy_id=MALO)

    assert operator.store.list_privacy_ids() == {"depot-7": MALO, "hall": MALO}
    assert get_first_rounds(operator) == {MALO: 4}


def test_wrong_id_of_a_site_without_readings_can_be_corrected(operator):
    operator.confirm("site-1", privacy_id="depot-7")

    operator.confirm("site-1", privacy_id=MALO)

    operator.forward(create_month("site-1", meter=1))
    assert get_first_rounds(operator) == {"depot-7": 4, MALO: 6}


@pytest.mark.parametrize("lose_meter", [wipe_history, remove_meter])
def test_new_budget_needs_a_declaration_while_an_entry_has_no_series(operator, lose_meter):
    lose_meter(operator)
    operator.forward(create_month("harbour", 1))

    for privacy_id in (None, MALO):
        with pytest.raises(InputError, match=r"1 privacy IDs without a series.*pass --new"):
            operator.confirm("harbour", privacy_id=privacy_id)
    assert get_first_rounds(operator) == {}
    assert [each.state for each in operator.charged.budgets] == ["removed"]

    operator.confirm("harbour", is_new=True)
    assert get_first_rounds(operator) == {"harbour": 8}


@pytest.mark.parametrize("lose_meter", [wipe_history, remove_meter])
@pytest.mark.parametrize("command", ["confirm", "rename from", "rename to"])
def test_lost_meter_resumes_its_budget(operator, lose_meter, command):
    lose_meter(operator)
    operator.forward(create_month("harbour"))

    if command == "confirm":
        operator.confirm("harbour", privacy_id="depot-7")
    else:
        operator.rename(*["depot-7", "harbour"][:: 1 if command == "rename from" else -1])

    assert get_first_rounds(operator) == {"depot-7": 4}


@pytest.mark.parametrize("privacy_id", [None, MALO])
def test_command_that_assigns_every_lost_entry_needs_no_declaration(operator, privacy_id):
    wipe_history(operator)
    operator.forward(create_month("depot-7"), create_month("new", meter=1))

    confirm_series(operator.store, {"depot-7": privacy_id, "new": None})

    assert get_first_rounds(operator) == {privacy_id or "depot-7": 4, "new": 6}


def test_rename_needs_a_known_old_name(operator):
    with pytest.raises(InputError, match="no stored series is named 'depot-8'"):
        operator.rename("depot-8", "depot-7")


@pytest.mark.parametrize("name", ["Depot-7", "DEPOT_7", "depot 7"])
def test_other_spelling_is_registered_only_by_a_merge_or_a_declaration(operator, name):
    operator.forward(create_month(name, 1))

    with pytest.raises(InputError, match="only in case or punctuation"):
        operator.confirm(name)
    operator.rename("depot-7", name)

    assert get_first_rounds(operator) == {"depot-7": 4}
    assert operator.store.read_series(name).count_values() == 2 * MONTH_HOURS


@pytest.mark.parametrize("names", [("depot-7", "harbour"), ("harbour", "depot-7")])
def test_merge_after_a_wrong_declaration_keeps_the_earlier_entry(operator, names):
    operator.forward(create_month("harbour", 1))
    operator.confirm("harbour", privacy_id=MPAN)
    assert get_first_rounds(operator) == {"depot-7": 4, MPAN: 6}

    operator.rename(*names)

    assert get_first_rounds(operator) == {MPAN: 4}


def test_old_name_of_a_renamed_meter_is_unregistered(operator):
    operator.rename("depot-7", "harbour")

    operator.forward(create_month("depot-7", meter=1))

    assert operator.store.list_privacy_ids() == {"depot-7": None, "harbour": "depot-7"}
    operator.confirm("depot-7", privacy_id=MALO)
    assert get_first_rounds(operator) == {"depot-7": 4, MALO: 6}


def test_rename_registers_no_new_meter(operator):
    operator.forward(create_month("a", meter=1))

    operator.rename("a", "b")

    assert operator.store.list_unconfirmed_names() == {"b"}


def test_rename_keeps_the_target_s_readings_and_refuses_a_price(operator):
    expected = operator.store.read_series("depot-7")
    operator.forward(create_month("other", meter=1))
    operator.store.append_series([replace(expected, name="price", kind=SeriesKind.PRICE)])

    with pytest.raises(InputError, match="expected a load"):
        operator.rename("other", "price")
    operator.rename("other", "depot-7")

    np.testing.assert_array_equal(operator.store.read_series("depot-7").values, expected.values)


@pytest.mark.parametrize("factor", [1, 3])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_confirmation_of_a_copy_is_refused_and_changes_nothing(operator, factor, is_replaced):
    meter = create_month("a copy")
    operator.forward(replace(meter, values=factor * meter.values), create_month("new", meter=1))
    if is_replaced and factor == 1:
        operator.forward(create_month("depot-7", meter=2))

    with pytest.raises(InputError, match=r"'a copy' .* 'depot-7'.*--allow-duplicates"):
        operator.confirm("a copy", "new", is_new=True)

    assert operator.store.list_unconfirmed_names() == {"a copy", "new"}
    operator.confirm("new")
    operator.confirm("a copy", allow_duplicates=True)
    assert len(operator.list_eligible()) == 3


@pytest.mark.parametrize("keeps_ledger", [False, True])
def test_history_of_another_membership_trains_only_with_its_ledger(operator, keeps_ledger):
    if not keeps_ledger:
        get_ledger_path(operator.directory).unlink()

    operator.start("second")

    assert get_first_rounds(operator) == ({"depot-7": 4} if keeps_ledger else {})
    operator.confirm("depot-7")
    assert operator.list_eligible() == {"depot-7"}


@pytest.mark.parametrize("state", ["old", "corrupt", "absent"])
def test_without_a_ledger_sites_train_in_daily_rounds_only(operator, state):
    path = get_ledger_path(operator.directory)
    ledger = path.read_bytes()
    if state == "absent":
        path.unlink()
    elif state == "corrupt":
        path.write_bytes(ledger.replace(b'"last_round":4', b'"last_round":5'))
    operator.confirmation.is_current = False
    operator.forward(create_month("new", meter=1), create_month("unregistered", meter=2))
    with operator.store.edit_history() as transaction:
        transaction.registry.register_series({"new": "new"}, {})

    eligible = {number: operator.run_round(number) for number in (5, 36, 287, 288, 289, 324, 576)}

    assert {number: ids for number, ids in eligible.items() if ids} == dict.fromkeys(
        (288, 576), frozenset({"depot-7", "new"})
    )
    assert operator.run_round(576) == set()
    # The ledger then charges those rounds to the site that it lacked.
    path.write_bytes(ledger)
    operator.confirmation.is_current = True
    operator.run_round(600)
    assert [operator.get_first_round(name) for name in ("depot-7", "new")] == [4, 288]
    assert operator.charged.budgets[0].epsilon_spent == compute_site_epsilon(
        operator.schedule, 4, 600
    )


def test_without_a_ledger_a_lifetime_budget_is_not_spent(tmp_path):
    operator = Operator(tmp_path, create_schedule(budget_period="lifetime"))
    operator.forward(create_month("a"))
    operator.confirm("a")
    operator.confirmation.is_current = False

    assert [operator.run_round(number) for number in (0, 288, 576)] == [set()] * 3


@pytest.mark.parametrize("lose_meter", [wipe_history, remove_meter])
@pytest.mark.parametrize("is_new", [False, True])
def test_registration_without_the_ledger_grants_no_second_budget(operator, lose_meter, is_new):
    path = get_ledger_path(operator.directory)
    ledger = path.read_bytes()
    path.unlink()
    lose_meter(operator)
    operator.forward(create_month("harbour", 1))
    operator.confirm("harbour", is_new=is_new)

    path.write_bytes(ledger)

    assert get_first_rounds(operator) == ({"harbour": 6} if is_new else {})
    assert operator.store.list_unconfirmed_names() == (set() if is_new else {"harbour"})


def test_removal_unregisters_no_meter_that_waits_for_its_readings(operator):
    operator.confirm("site-1")
    remove_meter(operator)
    operator.confirm("site-2", is_new=True)
    operator.run_round()

    operator.forward(create_month("site-1", meter=1), create_month("site-2", meter=2))

    assert operator.list_eligible() == {"site-1", "site-2"}


def test_id_of_a_site_without_readings_changes_only_with_a_declaration(operator):
    remove_meter(operator)
    operator.confirm("site-1", privacy_id="depot-7")

    with pytest.raises(InputError, match="pass --new"):
        operator.confirm("site-1", privacy_id=MALO)


def test_repeated_registration_of_a_site_without_readings_keeps_its_former_id(operator):
    operator.confirm("depot-7", "site-1", privacy_id=MALO)
    remove_meter(operator)

    operator.confirm("site-1", privacy_id=MALO, is_new=True)

    operator.forward(create_month("site-1", 1))
    assert get_first_rounds(operator) == {MALO: 4}


@pytest.mark.parametrize("loss", ["wipe", "removal", "backup"])
@pytest.mark.parametrize("uses_copy", [False, True])
def test_former_ids_of_one_meter_share_a_sample_after_the_registry_lost_them(
    operator, tmp_path, loss, uses_copy
):
    history_path = operator.store.path.parent
    backup = shutil.copytree(history_path, tmp_path / "backup")
    operator.confirm("depot-7", privacy_id=MALO)
    operator.run_round()
    (remove_meter if loss == "removal" else wipe_history)(operator)
    if loss == "backup":
        shutil.copytree(backup, history_path)
    if uses_copy:
        copy = encrypt_ledger(load_ledger(tmp_path), bytes(32))
        save_ledger(tmp_path, decrypt_ledger(copy, bytes(32), operator.schedule))

    operator.forward(create_month("depot-7"), create_month(MALO, 1))
    operator.confirm("depot-7", MALO)

    assert get_first_rounds(operator) == {"depot-7": 4}
    assert [(each.state, each.unit_count) for each in operator.charged.budgets] == [("eligible", 1)]


def lose_ledger_everywhere(operator):
    get_ledger_path(operator.directory).unlink()
    operator.confirmation.is_current = False


@pytest.mark.parametrize(
    ("loss", "expected_ids"),
    [("wipe", set()), ("backup", {"depot-7"}), ("wipe before a round", {"depot-7"})],
)
def test_former_ids_of_one_meter_get_one_sample_after_ledger_and_registry_are_lost(
    operator, tmp_path, loss, expected_ids
):
    history_path = operator.store.path.parent
    backup = shutil.copytree(history_path, tmp_path / "backup")
    operator.confirm("depot-7", privacy_id=MALO)
    operator.run_round()
    wipe_history(operator)
    if loss == "backup":
        shutil.copytree(backup, history_path)
    if loss != "wipe before a round":
        lose_ledger_everywhere(operator)

    operator.forward(create_month("depot-7"), create_month(MALO, 1))
    operator.confirm("depot-7", MALO)
    if loss == "wipe before a round":
        operator.run_round()
        lose_ledger_everywhere(operator)

    assert operator.run_round(288) == expected_ids


def test_meters_train_without_ledger_and_registry_once_declared_distinct(operator):
    wipe_history(operator)
    lose_ledger_everywhere(operator)
    operator.forward(create_month("depot-7"), create_month("harbour", meter=1))
    operator.confirm("depot-7", "harbour")
    assert operator.run_round(288) == set()

    operator.confirm("depot-7", "harbour", is_new=True)

    assert operator.run_round(576) == {"depot-7", "harbour"}


def test_round_after_a_registration_does_not_wait_for_an_import(operator):
    operator.forward(create_month("harbour", meter=1))
    operator.confirm("harbour")

    with operator.store.edit_history():
        assert operator.list_eligible() == {"depot-7", "harbour"}

    operator.run_round()
    lose_ledger_everywhere(operator)
    assert operator.run_round(288) == {"depot-7", "harbour"}


@pytest.mark.parametrize("seed", [*range(30), 174])
def test_no_sequence_of_commands_and_lost_files_exceeds_a_budget(tmp_path, seed):
    """One meter has all names and IDs, but only one ID at a time. Nothing declares it new."""
    operator, generator = Operator(tmp_path, create_schedule(backlog_round_count=4)), Random(seed)
    ledger_path, history_path = get_ledger_path(tmp_path), operator.store.path.parent
    names, eligible_rounds = ["depot-7", "harbour", "site-1"], []

    for month in range(60):
        # The aggregators return a lost ledger before the next round.
        ledger = ledger_path.read_bytes() if ledger_path.exists() else None
        if generator.random() < 0.3:
            ledger_path.unlink(missing_ok=True)
        for _ in range(generator.randrange(4)):
            name, other_name = generator.sample(names, 2)
            with operator.store.read_history() as transaction:
                registered = [
                    key for site in transaction.registry.sites for key in site.series_names
                ]
            with contextlib.suppress(InputError):
                match generator.choice(["forward", "confirm"] * 3 + ["rename", "remove", "wipe"]):
                    case "forward":
                        operator.forward(create_month(name, month))
                    case "confirm":
                        privacy_id = generator.choice([*names, MALO])
                        operator.confirm(name, *registered, privacy_id=privacy_id)
                    case "rename":
                        operator.rename(name, other_name)
                    case "remove":
                        operator.store.remove_series([name])
                    case "wipe":
                        shutil.rmtree(history_path, ignore_errors=True)
        if ledger is not None:
            ledger_path.write_bytes(ledger)
        eligible_rounds += [operator.round_number + 1] * len(operator.run_round())

    initial_rounds = [number for number in eligible_rounds if number != 36]
    assert len(set(eligible_rounds)) == len(eligible_rounds)
    assert not initial_rounds or initial_rounds[-1] - initial_rounds[0] < 4
