"""The model of the campaign's probes finds a repetition with another result."""

import pytest

from benchmarks.fault_campaign.probe_checks import ProbeModel
from benchmarks.fault_campaign.probe_record import Change, ProbeRecord, ShiftCall, get_start
from cerise.bench.load.record import Fault
from cerise.client import Shift, ShiftRequest
from tests.bench.histories import TOPOLOGY, create_observations

SOURCE, DESTINATION = (region.name for region in TOPOLOGY.regions[:2])
LINE = f"{SOURCE}-{DESTINATION}"
TIMES = {"sent": 1, "received": 1}


def create_call(shift_id, power_kw, status="accepted", kind="request", replaces=None):
    terms = {"source": SOURCE, "destination": DESTINATION, "power_kw": power_kw, "id": shift_id}
    terms |= {"start": get_start(9), "end": get_start(10)}
    reason = "capacity" if status == "refused" else None
    shift = Shift(status=status, reason=reason, route=(LINE,), **terms)
    return ShiftCall(kind, ShiftRequest(replaces=replaces, **terms), shift, **TIMES)


def create_change(change_id, limit_kw, status, on_excess="refuse", time=1):
    return Change(change_id, on_excess, limit_kw, None, status, sent=time, received=time)


def list_violations(steps, active_version=7):
    probe = ProbeRecord(
        **dict.fromkeys(("owner", "operator"), ""),
        **dict.fromkeys(("region", "source"), SOURCE),
        kind="line",
        name=LINE,
        site_index=0,
        destination=DESTINATION,
        intervals=(9, 10),
        weights={f"{LINE} {SOURCE}": 1000},
        steps=steps,
    )
    faults = [Fault("destroy-region", 2, 3, regions=(0,))]
    model = ProbeModel(probe, create_observations(active_version=active_version, faults=faults))
    names = (name for name, _ in model.check_steps())
    return [name for name in names if not name.startswith(("_", "probe_unfinished"))]


CAPPED_STEPS = [
    create_change("low", 200, "applied"),
    create_change("high", 400, "applied"),
    create_call("first", 300),
    create_change("cap", 250, "pending", "cap"),
]


@pytest.mark.parametrize(
    ("step", "expected"),
    [
        (create_change("low", 200, "applied"), []),
        (create_change("low", 200, "pending"), ["applied_change_pending"]),
        (create_change("cap", 250, "pending", "cap"), []),
        (create_change("cap", 250, "applied", "cap"), ["cap_applied_early"]),
        (create_call("second", 280, replaces="first"), []),
        (create_call("second", 280, "refused", replaces="first"), ["unfounded_refusal"]),
        (create_call("second", 301, replaces="first"), ["limit_exceeded"]),
    ],
)
def test_result_under_an_exceeded_cap_is_determined(step, expected):
    assert list_violations([*CAPPED_STEPS, step]) == expected


@pytest.mark.parametrize(("version", "expected"), [(6, []), (7, ["repeated_change_differs"])])
def test_recovery_excuses_a_forgotten_refusal_only_before_version_7(version, expected):
    steps = [
        create_call("first", 300),
        create_change("low", 100, "refused"),
        create_call("first", 300, "cancelled", "cancel"),
        create_change("low", 100, "applied", time=4),
    ]

    assert list_violations(steps, version) == expected
