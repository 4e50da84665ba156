"""The scenario excuses an answer, or a call for an administrator, only beside its cause."""

from unittest import mock

import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.reservations.recovery.leases import NO_LEASE_BIT
from cerise.reservations.recovery.phases import Phase, Recovery
from cerise.reservations.state import state_machine
from tests.reservations.simulation.region_loss import scripts
from tests.reservations.simulation.region_loss.checker import Checker
from tests.reservations.simulation.region_loss.deployment import DiskCopy, FaultLog
from tests.reservations.simulation.region_loss.record import Answer
from tests.reservations.simulation.region_loss.workload import SPARE_INTERVAL
from tests.reservations.support import disable_apply_stage


def _request_shift(run):
    run.sites.submit(run.sites.create_shift(0, 1, 1, SPARE_INTERVAL), repeat_probability=0)
    run.wait_for_clients()


def test_rejection_beside_a_reachable_peer_is_found(monkeypatch):
    def reject_request(run):
        set_peers, mask = state_machine.set_peers, NO_LEASE_BIT | 0b110
        run.deployment.cut_link(1, 0, 0.3)
        with monkeypatch.context() as patch:
            patch.setattr(state_machine, "set_peers", lambda x, _, y: set_peers(x, mask, y))
            _request_shift(run)

    disable_apply_stage(monkeypatch)

    with pytest.raises(AssertionError, match="rejected beside a reachable peer"):
        scripts.run_script(reject_request, 0)


def test_needless_request_for_an_administrator_is_found(monkeypatch):
    def restart_region(run):
        _request_shift(run)
        deployment = run.deployment
        deployment.roll_back_region(1, [DiskCopy(node) for node in deployment.groups[1].nodes])
        run.wait_until_serving()

    mask = property(lambda recovery: int(recovery.phase == Phase.COLD_START))
    monkeypatch.setattr(Recovery, "unverifiable_mask", mask)

    with pytest.raises(AssertionError, match="although no peer is recovering"):
        scripts.run_script(restart_region, 0)


def test_contradicted_old_copy_may_not_lose_a_revocation():
    def plant_acknowledgement(run):
        group_count = len(run.simulation.groups)
        scripts.roll_back_transit_region(run)
        shift = next(x for x in run.record.shifts.values() if x.last_status == Status.ACCEPTED)
        answer = shift.answers[0]._replace(
            group=run.simulation.groups[group_count],
            kind=Kind.ACKNOWLEDGE_REVOCATION,
            reason=Reason.NONE,
        )
        shift.answers.insert(0, answer)

    with pytest.raises(AssertionError, match="lost at its acknowledgement"):
        scripts.run_script(plant_acknowledgement, 0)


@pytest.mark.parametrize(
    ("has_no_vote", "status", "reason", "expected"),
    [
        (False, Status.REJECTED, Reason.NOT_FOUND, "a refusal is lost"),
        (True, Status.REJECTED, Reason.NOT_FOUND, None),
        (True, Status.ACCEPTED, Reason.NONE, "a refusal is reversed"),
    ],
)
def test_timeout_is_lost_only_beside_a_no_vote_and_never_reversed(
    has_no_vote, status, reason, expected
):
    faults = FaultLog()
    faults.loss_seconds["lost group"] = 2
    faults.opposed_ids.update([1] * has_no_vote)
    fields = dict.fromkeys(Answer._fields) | {"grant": (1, 0, 1), "route": (0,)}
    timeout = Answer(**fields)._replace(
        group="lost group", status=Status.REFUSED, reason=Reason.TIMEOUT
    )
    later = timeout._replace(group="new group", status=status, reason=reason)
    shift = mock.Mock(id_low=1, reserving_groups={timeout.group})
    checker = Checker(mock.MagicMock(), faults)

    problem = checker._find_second_decision(shift, timeout, later, is_ordered=True)

    assert (problem or checker._compare_answers(shift, timeout, later)) == expected
