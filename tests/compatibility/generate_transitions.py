"""Record random log entries and snapshots of this release, with the effects of each.

Usage: python -m tests.compatibility.generate_transitions OUTPUT.msgpack.xz
"""

import lzma
import random
import sys
from pathlib import Path

import msgspec

from cerise.config.sharing import SharingSettings
from cerise.config.topology import Interface
from cerise.protocol.codes import INTERVAL_MS, Kind
from cerise.protocol.control import OfferSink, SetClosed, SetLimit, SetQuota, SetSchedule
from cerise.protocol.sink_names import compute_counter
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.state.entry_codec import encode_batch
from cerise.reservations.state.state_machine import StateMachine
from tests.reservations.exports import read_export
from tests.reservations.recovery import confirm_direction, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import (
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    TRIANGLE,
    create_change,
)

RESPONSE_FIELDS = ["id_low", "status", "reason", "power_kw", "start_interval", "destination"]
LINES = (*TRIANGLE, (2, 3))
INTERFACES = (
    Interface("exports", NORTH, (NORTH_TO_CENTRAL, NORTH_TO_SOUTH), (1000, 500), 1000),
    Interface("imports", SOUTH, (CENTRAL_TO_SOUTH, NORTH_TO_SOUTH), (700, 1000), 1000),
)
SINK_NAME = "hall"
SINK_COUNTER = compute_counter(SINK_NAME)
steps = []
term_generator = random.Random(1)
apply_batch = StateMachine.apply_batch


def record_entry(machine, batch, time_ms):
    batch = msgspec.structs.replace(batch, starts_term=term_generator.random() < 0.02)
    results = apply_batch(machine, batch, time_ms)
    responses = machine.outputs.responses[0, : machine.outputs.response_counts[0]]
    steps.append(
        {
            "region": machine.region,
            "entry": encode_batch(batch),
            "time_ms": time_ms,
            "streams": machine.streams.outboxes.streams.tolist(),
            "answers": responses[RESPONSE_FIELDS].tolist(),
        }
    )
    return results


def take_snapshot(region):
    snapshot = region.take_snapshot()
    return snapshot, {name: region.files.contents[name] for name in snapshot.file_names}


def restore_snapshot(region, snapshot, contents):
    steps.append({"region": region.index, "snapshot": snapshot.data, "files": contents})
    region.restore_snapshot(snapshot)


def create_random_request(generator, grid, region, peer, shifts):
    power_kw, options = generator.randint(1, 500), {}
    if generator.random() < 0.4:
        options["min_power_kw"] = generator.randint(1, power_kw)
    if generator.random() < 0.4:
        options["max_delay_intervals"] = generator.randint(1, 30)
    if generator.random() < 0.3:
        options["alternatives"] = list({0, 1, 2, 3} - {region.index, peer.index})
    elif generator.random() < 0.4:
        options["sink"] = SINK_NAME
    own_requests = [request for source, request in shifts if source is region]
    if own_requests and generator.random() < 0.25:
        options["replaces"] = generator.choice(own_requests[-8:])
    start = grid.time_ms // INTERVAL_MS + generator.choice([0, 1, 2, 8, 12])
    operator_index = generator.choice([0, 0, 1])
    return grid.create_request(
        peer.index,
        power_kw,
        start,
        generator.randint(1, 4),
        operator_index=operator_index,
        **options,
    )


def create_offer(**fields):
    return create_change(OfferSink, SINK_COUNTER, name=SINK_NAME, owner_index=1, **fields)


def create_random_change(generator, direction, interval):
    limit_kw = generator.choice([200, 1000, 1000])
    if generator.random() < 0.2:
        return create_offer(limit_kw=limit_kw, curtail=True)
    schedule = ((interval + 1, interval + 3, limit_kw), (interval + 8, interval + 14, 600))
    return generator.choice(
        [
            create_change(SetSchedule, direction, steps=schedule, cap=True),
            create_change(SetLimit, direction, limit_kw=limit_kw, cap=True),
            create_change(SetLimit, direction, limit_kw=limit_kw, curtail=True),
            create_change(SetLimit, direction, limit_kw=limit_kw),
            create_change(SetClosed, direction, closed=generator.random() < 0.2),
            create_change(SetQuota, direction, operator_index=0, quota_kw=limit_kw),
        ]
    )


def main():
    StateMachine.apply_batch, StateMachine.schedule_check = record_entry, lambda *_: None
    generator = random.Random(0)
    sharing = SharingSettings(operator_percent=60, site_percent=50, beyond_hours=0.5)
    grid = ScriptedGrid(lines=LINES, limit_kw=1000, sharing=sharing, interfaces=INTERFACES)
    # ScriptedGrid has reset its streams without a log entry, so the recording starts after that.
    steps.clear()
    for region in grid.regions:
        restore_snapshot(region, *take_snapshot(region))
        region.commit(changes=[create_offer(limit_kw=700, price=42_500)])
    grid.has_time_steps = True
    shifts, snapshots = [], list(map(take_snapshot, grid.regions))
    for step in range(1, 4000):
        # Most holds time out during the long steps.
        grid.time_ms += generator.randrange(8000 if step % 400 > 350 else 20)
        region, peer = generator.sample(grid.regions, 2)
        counters, draw = list(region.machine.lines.initial_limits_kw), generator.random()
        if step % 1300 == 0:
            restore_snapshot(region, *snapshots[region.index])
            region.epoch += 1
            resend_records(grid)
            for counter in counters:
                confirm_direction(region, counter)
        elif draw < 0.2 or not shifts:
            request = create_random_request(generator, grid, region, peer, shifts)
            region.submit(request, hint_mask=generator.randint(1, 3))
            shifts.append((region, request))
        elif draw < 0.28:
            source, request = generator.choice(shifts[-60:])
            source.submit(request, generator.choice([Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION]))
        elif draw < 0.29:
            shifts[-1][0].time_out(shifts[-1][1])
        elif draw < 0.31:
            direction = generator.choice([each for each in counters if each != SINK_COUNTER])
            change = create_random_change(generator, direction, grid.time_ms // INTERVAL_MS)
            region.commit(changes=[change])
            region.run_bulk_work()
        elif draw < 0.315:
            snapshots[region.index] = take_snapshot(region)
            restore_snapshot(region, *snapshots[region.index])
        elif draw < 0.35:
            grid.log_hints(region)
        elif draw < 0.38:
            for source, request in shifts[-60::6]:
                region.commit(commands=create_commands(Kind.ATTEST, source.index, request))
        else:
            region.send_to(peer)
    exports = [read_export(region.machine) for region in grid.regions]
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode([steps, exports])))


if __name__ == "__main__":
    main()
