"""Each condition of the restart rule is the only one that stops some second signature."""

import dataclasses
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from cerise.rounds.operator.restart_rule import RestartRule
from cerise.rounds.quorum import is_roster_quorum
from tests.rounds.scripted_aggregator import OPERATORS, ROSTER, SIGNERS, ScriptedAggregator
from tests.rounds.scripts import (
    ROUND,
    VICTIM,
    assert_difference_is_victim,
    run_script,
    select_headers,
    with_and_without_defence,
)

# Two quorums of 10 share six holders: two that are restored, and four dishonest ones.
RESTORED_INDEXES = (8, 9)
DISHONEST_INDEXES = (10, 11, 12, 13)
FIRST_QUORUM = range(4, 14)
SECOND_QUORUM = (*range(4), *RESTORED_INDEXES, *DISHONEST_INDEXES)


@pytest.mark.parametrize("defence", ["whole rule", "no clocks in attestations", "no rule"])
def test_old_disks_and_slow_clocks_do_not_allow_a_second_endorsement(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, defence: str
) -> None:
    if defence == "no rule":
        monkeypatch.setattr(RestartRule, "is_round_permitted", lambda *_: True)
    # Two quorums of 10 share six holders: here two that are restored, and four dishonest ones.
    restored, dishonest = (8, 9), (10, 11, 12, 13)
    clock_rounds = [
        ROUND if index < 8 and defence != "no clocks in attestations" else 0 for index in OPERATORS
    ]

    async def script(aggregator: ScriptedAggregator) -> None:
        # Operators 0 to 3 are kept out at first, so that they have contributed nothing.
        headers = await aggregator.collect_headers(ROUND, range(4, 14))
        first = await aggregator.show_manifest(ROUND, headers, range(4, 14))
        for index in (*restored, *dishonest):
            (tmp_path / str(index) / "signed.json").unlink()
            restart_rule = aggregator.services[index].restart_rule
            aggregator.start_operator(index, clock_round=0)
            if index in dishonest:
                services = dataclasses.replace(
                    aggregator.services[index], restart_rule=restart_rule
                )
                aggregator.services[index] = services
        aggregator.exchange_attestations(clock_rounds)
        headers = headers | await aggregator.collect_headers(ROUND, [VICTIM])

        second = await aggregator.show_manifest(ROUND, headers, [*range(4), *restored, *dishonest])

        assert len(first.partial_decryptions) == 10
        if defence == "whole rule":
            assert len(second.endorsements) == 8
            assert not second.partial_decryptions
        else:
            assert_difference_is_victim(aggregator, second, first)

    run_script(tmp_path, script)


@pytest.mark.parametrize("skips_rounds", [True, False])
def test_old_disks_and_manifests_without_the_offset_do_not_allow_a_second_endorsement(
    tmp_path: Path, skips_rounds: bool
) -> None:
    async def script(aggregator: ScriptedAggregator) -> None:
        headers = await aggregator.collect_headers(ROUND, FIRST_QUORUM)
        first = await aggregator.show_manifest(ROUND, headers, FIRST_QUORUM)
        restore_old_disks(aggregator)
        # Every clock is right, but only operators 4 to 7 have the manifest with the offset.
        aggregator.exchange_attestations([ROUND * (4 <= index < 8) for index in OPERATORS])
        for index in RESTORED_INDEXES if skips_rounds else ():
            aggregator.services[index].restart_rule.skip_rounds(ROUND)
        headers = headers | await aggregator.collect_headers(ROUND, [VICTIM])

        second = await aggregator.show_manifest(ROUND, headers, SECOND_QUORUM)

        if skips_rounds:
            assert len(second.endorsements) == 8
            assert not second.partial_decryptions
        else:
            assert_difference_is_victim(aggregator, second, first)

    run_script(tmp_path, script)


def restore_old_disks(aggregator: ScriptedAggregator) -> None:
    """Make six holders forget the round. The dishonest ones also ignore the restart rule."""
    for index in (*RESTORED_INDEXES, *DISHONEST_INDEXES):
        for name in ("signed.json", "upload"):
            (aggregator.directory / str(index) / name).unlink()
        satisfied_rule = aggregator.services[index].restart_rule
        aggregator.start_operator(index, clock_round=0)
        if index in DISHONEST_INDEXES:
            services = aggregator.services[index]
            aggregator.services[index] = dataclasses.replace(services, restart_rule=satisfied_rule)


@with_and_without_defence
@pytest.mark.parametrize("condition", ["contributions", "fresh nonce"])
def test_no_second_endorsement_when_every_clock_is_slow(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, condition: str, is_defended: bool
) -> None:
    if not is_defended and condition == "contributions":
        find_command = RestartRule.find_command
        monkeypatch.setattr(
            RestartRule,
            "find_command",
            lambda rule, view, clock_round, _: find_command(rule, view, clock_round, -1),
        )
    if not is_defended and condition == "fresh nonce":
        initialize = RestartRule.__init__

        def reuse_nonce(rule: RestartRule, *arguments: object) -> None:
            initialize(rule, *arguments)
            rule._nonce = bytes(len(rule._nonce))

        monkeypatch.setattr(RestartRule, "__init__", reuse_nonce)

    async def script(aggregator: ScriptedAggregator) -> None:
        early_attestations = dict(aggregator.attestations)
        headers = await aggregator.collect_headers(ROUND)
        first = await aggregator.show_manifest(
            ROUND, select_headers(headers, range(11)), FIRST_QUORUM
        )
        restore_old_disks(aggregator)
        if condition == "contributions":
            aggregator.exchange_attestations()
        else:
            aggregator.attestations = early_attestations

        second = await aggregator.show_manifest(
            ROUND, select_headers(headers, range(1, 11)), SECOND_QUORUM
        )
        second_headers = await aggregator.collect_headers(ROUND, RESTORED_INDEXES)

        assert len(first.partial_decryptions) == 10
        if is_defended:
            assert set(second.endorsements) == set(SECOND_QUORUM) - set(RESTORED_INDEXES)
            assert not second.partial_decryptions
            assert not second_headers
        else:
            assert_difference_is_victim(aggregator, first, second)
            assert set(second_headers) == set(RESTORED_INDEXES)

    run_script(tmp_path, script)


@pytest.mark.parametrize(
    ("own_clock_round", "attester_count", "is_permitted"),
    [(ROUND - 1, 9, True), (ROUND - 1, 8, False), (ROUND, 13, False)],
)
def test_round_needs_nine_attestations_and_must_follow_the_start(
    tmp_path: Path, own_clock_round: int, attester_count: int, is_permitted: bool
) -> None:
    async def script(aggregator: ScriptedAggregator) -> bool:
        aggregator.start_operator(VICTIM, own_clock_round)
        others = [ROUND - 1] * attester_count + [ROUND] * (13 - attester_count)
        aggregator.exchange_attestations([own_clock_round, *others])
        return aggregator.services[VICTIM].restart_rule.is_round_permitted(ROUND, ROSTER)

    assert run_script(tmp_path, script) is is_permitted


def test_added_operators_do_not_revoke_a_confirmed_restart(tmp_path: Path) -> None:
    grown_roster = dataclasses.replace(ROSTER, active_indexes=tuple(range(18)))

    async def script(aggregator: ScriptedAggregator) -> None:
        aggregator.start_operator(VICTIM, ROUND - 1)
        aggregator.exchange_attestations([ROUND - 1] * 10 + [ROUND + 9] * 4)
        rule = aggregator.services[VICTIM].restart_rule

        assert not rule.is_round_permitted(ROUND, grown_roster)
        assert rule.is_round_permitted(ROUND, ROSTER)
        assert rule.is_round_permitted(ROUND + 1, grown_roster)
        assert not rule.is_round_permitted(ROUND - 1, ROSTER)

    run_script(tmp_path, script)


@pytest.mark.parametrize(
    ("start_rounds", "certified_rounds", "expected_round"),
    [
        ([0] * 9, [99] * 9, 99),
        ([0] * 8, [99] * 8, None),
        ([0] * 9, [None] * 9, None),
        # Four dishonest signers deny model 100, and the four that did not sign it are heard first.
        ([0] * 9, [99] * 8 + [100], 100),
        # The honest signer has restarted with an old disk.
        ([0] * 8 + [100], [99] * 9, 100),
        # Four dishonest operators cannot raise the bound.
        ([0] * 13, [500] * 4 + [99] * 9, 99),
    ],
)
def test_attestations_bound_the_models_before_a_start(
    start_rounds, certified_rounds, expected_round
):
    rules = [RestartRule(SIGNERS[index], each) for index, each in enumerate([100, *start_rounds])]
    view = SimpleNamespace(challenges={}, attestations={})
    for index, rule in enumerate(rules):
        view.challenges[index] = rule.find_command(view, 100, -1).nonce
    for index, certified_round in enumerate(certified_rounds, 1):
        command = rules[index].find_command(view, 100, -1, None, certified_round)
        (view.attestations[index],) = msgspec.structs.astuple(command)

    rules[0].collect_attestations(view, ROSTER)

    assert rules[0].find_max_model_round(ROSTER) == expected_round


def is_restart_permitted(
    directory: Path, member_count: int, attester_count: int, endorsement_version: int
) -> bool:
    roster = dataclasses.replace(ROSTER, active_indexes=tuple(range(member_count)))

    async def script(aggregator: ScriptedAggregator) -> bool:
        rule = RestartRule(SIGNERS[VICTIM], ROUND - 1, endorsement_version)
        services = aggregator.services[VICTIM]
        aggregator.services[VICTIM] = dataclasses.replace(services, restart_rule=rule)
        others = [ROUND - 1] * attester_count + [ROUND + 9] * (13 - attester_count)
        aggregator.exchange_attestations([ROUND - 1, *others])
        return rule.is_round_permitted(ROUND, roster)

    return run_script(directory, script)


@pytest.mark.parametrize(
    ("member_count", "endorsement_version", "required_count"),
    [(14, 7, 9), (16, 7, 11), (17, 7, 11), (18, 7, 12), (18, 6, 13), (18, 0, 13)],
)
def test_quorum_of_other_members_confirms_a_restart_after_an_endorsement_of_version_7(
    tmp_path: Path, member_count: int, endorsement_version: int, required_count: int
) -> None:
    """Case `known_restart_waits_for_absent_members`."""
    assert is_restart_permitted(tmp_path, member_count, required_count, endorsement_version)
    assert not is_restart_permitted(tmp_path, member_count, required_count - 1, endorsement_version)


@pytest.mark.parametrize("member_count", range(15, 33))
def test_one_attester_fewer_can_share_only_dishonest_operators_with_a_round(member_count) -> None:
    """The reason for the expected failure below. Operator 0 has restarted with an old disk."""
    members = tuple(range(member_count))
    roster = dataclasses.replace(ROSTER, active_indexes=members)
    quorum = next(count for count in members if is_roster_quorum(members[:count], roster, 7))
    attesters = set(members[1:quorum])
    endorsers = {0, 1, 2, 3, 4, *members[quorum:]}
    if member_count % 2 == 0:
        # The old disk and the honest attesters lack the manifest that added one operator.
        endorsers.add(member_count)
        roster = dataclasses.replace(
            roster, active_indexes=(*members, member_count), earlier_rosters=(members,)
        )

    assert is_roster_quorum(endorsers, roster, 7)
    assert attesters & endorsers == {1, 2, 3, 4}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restart needs a quorum beside the operator itself"
)
def test_restarted_operator_rejoins_12_of_18_members(tmp_path: Path) -> None:
    assert is_restart_permitted(tmp_path, 18, 11, 7)
