"""The simulated sites' record of answers."""

import numpy as np
import pytest

from cerise.protocol.codes import NO_DIRECTION, Reason, Status
from tests.reservations.simulation.clients import History, SiteShift


def test_recovery_does_not_excuse_a_cancelled_shift_that_is_booked_again():
    history = History(1000, lambda: 0)
    statuses = {Status.ACCEPTED, Status.CANCELLED}
    history.shifts[1] = SiteShift(0, np.empty(0), 0, statuses, last_status=Status.ACCEPTED)

    history.excuse_lost_responses(0)

    with pytest.raises(AssertionError, match="an ended shift is booked"):
        history.check_final_responses()


def test_only_a_recovered_source_expires_an_id_without_a_record():
    history = History(1000, lambda: 0)
    response = {"reason": Reason.EXPIRED, "route": [NO_DIRECTION]}
    history.shifts[1] = SiteShift(
        0, np.empty(0), 0, {Status.REFUSED}, response, last_status=Status.REJECTED
    )
    history.recovered_regions.add(1)
    with pytest.raises(AssertionError, match="an ID expired without a recovery"):
        history.check_final_responses()

    history.recovered_regions.add(0)
    history.check_final_responses()
