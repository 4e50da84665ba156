"""Record random log entries and snapshots of release 0.1.0, with the state after each.

Run it in a checkout of that release: `PYTHONPATH=. python THIS_FILE OUTPUT_PATH`.
"""

import lzma
import random
import sys
from pathlib import Path

import msgspec
from cerise.reservations.codes import INTERVAL_MS, Kind
from cerise.reservations.control import SetLimit
from cerise.reservations.state_machine import StateMachine

from tests.reservations.exports import read_export
from tests.reservations.recovery import confirm_direction, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import TRIANGLE, create_change

steps = []
apply_batch = StateMachine.apply_batch


def record_entry(machine, batch, time_ms):
    results = apply_batch(machine, batch, time_ms)
    streams = machine.streams.outboxes.streams.tolist()
    steps.append(
        {
            "region": machine.region,
            "entry": msgspec.msgpack.encode(batch),
            "time_ms": time_ms,
            "streams": streams,
        }
    )
    return results


def take_snapshot(region):
    snapshot = region.take_snapshot()
    return snapshot, {name: region.files.contents[name] for name in snapshot.file_names}


def restore_snapshot(region, snapshot, contents):
    steps.append({"region": region.index, "snapshot": snapshot.data, "files": contents})
    region.restore_snapshot(snapshot)


def main():
    StateMachine.apply_batch = record_entry
    generator, grid = random.Random(0), ScriptedGrid(lines=TRIANGLE, limit_kw=1000)
    shifts, snapshots = [], list(map(take_snapshot, grid.regions))
    for step in range(1, 640):
        grid.time_ms += generator.randrange(1500)
        region, peer = generator.sample(grid.regions, 2)
        directions, draw = list(region.machine.lines.initial_limits_kw), generator.random()
        if step % 200 == 0:
            restore_snapshot(region, *snapshots[region.index])
            region.epoch += 1
            resend_records(grid)
            for direction in directions:
                confirm_direction(region, direction)
        elif draw < 0.25 or not shifts:
            start, power_kw = (
                grid.time_ms // INTERVAL_MS + generator.randrange(2),
                generator.randint(1, 90),
            )
            request = grid.create_request(peer.index, power_kw, start, interval_count=2)
            region.submit(request, hint_mask=generator.randint(1, 2))
            shifts.append((region, request))
        elif draw < 0.37:
            source, request = generator.choice(shifts)
            source.submit(request, generator.choice([Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION]))
        elif draw < 0.39:
            shifts[-1][0].time_out(shifts[-1][1])
        elif draw < 0.43:
            limit_kw = generator.choice([100, 1000])
            region.commit(
                changes=[
                    create_change(
                        SetLimit, generator.choice(directions), limit_kw=limit_kw, curtail=True
                    )
                ]
            )
            region.run_bulk_work()
        elif draw < 0.45:
            snapshots[region.index] = take_snapshot(region)
            restore_snapshot(region, *snapshots[region.index])
        else:
            region.send_to(peer)
    exports = [read_export(region.machine) for region in grid.regions]
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode([steps, exports])))


if __name__ == "__main__":
    main()
