"""An acceptance that arrives after its shift's replacement is returned as that ending."""

from cerise.client.revocations import EndingTracker
from cerise.protocol.shifts import Shift


def test_overtaken_acceptance_keeps_its_grant():
    tracker = EndingTracker()
    grant = {"route": ("north-south",), "source": "north", "destination": "south", "power_kw": 7}
    shifts = [Shift("id", "accepted", **grant)]
    call_number = tracker.start_call()
    tracker.record_ending(Shift("id", "revoked", "replaced", source="north"))

    tracker.finish_call(call_number, shifts)

    assert shifts == [Shift("id", "revoked", "replaced", **grant)]


def test_overtaken_unknown_is_not_returned_as_an_ending_without_a_grant():
    tracker = EndingTracker()
    shifts = [unknown := Shift("id", "unknown", "timeout", source="north")]
    call_number = tracker.start_call()
    tracker.record_ending(Shift("id", "revoked", "replaced", source="north"))

    tracker.finish_call(call_number, shifts)

    assert shifts == [unknown]


def test_overtaken_unknown_gets_the_grant_of_a_pushed_revocation():
    tracker = EndingTracker()
    shifts = [Shift("id", "unknown", "timeout", source="north")]
    call_number = tracker.start_call()
    tracker.record_ending(Shift("id", "revoked", "replaced", source="north"))
    tracker.record_ending(pushed := Shift("id", "revoked", "replaced", source="north", power_kw=7))

    tracker.finish_call(call_number, shifts)

    assert shifts == [pushed]
