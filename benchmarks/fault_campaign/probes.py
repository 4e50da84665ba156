"""Chooses the probes of an alliance, and runs them beside the load of `cerise bench faults`."""

import asyncio
import itertools
import json
import random
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

from benchmarks.fault_campaign.probe import Probe
from benchmarks.fault_campaign.probe_record import ProbeRecord, ProbeRun, Summary
from cerise.config.alliance import load_alliance
from cerise.config.topology import Topology

# The load of `cerise bench faults` begins at least 48 intervals ahead.
_RUNNING_INTERVAL_COUNT = 24
_WINDOW_INTERVAL_COUNT = 3
_ENERGY_COLUMNS = "energy_mwh", "cancelled_mwh", "replaced_mwh", "held_mwh"


def plan_probes(topology: Topology, generator: random.Random) -> list[ProbeRecord]:
    """Return probes of two interfaces, and of a line and two sinks in each region."""
    regions = [each.name for each in topology.regions]
    operators = [each.name for each in topology.operators]
    directions, probes, now = topology.list_directions(), [], int(time.time()) // 300
    firsts = itertools.count(now + _RUNNING_INTERVAL_COUNT, _WINDOW_INTERVAL_COUNT)

    def add_probe(first: int, count: int = _WINDOW_INTERVAL_COUNT, **fields: object) -> None:
        operator = generator.choice([x for x in operators if x != fields["owner"]])
        site_index, intervals = 100 + 2 * len(probes), (first, first + count)
        probes.append(
            ProbeRecord(operator=operator, site_index=site_index, intervals=intervals, **fields)
        )

    for each in generator.sample(topology.interfaces, min(2, len(topology.interfaces))):
        members = [directions[index] for index in each.directions]
        member = generator.choice(members)
        add_probe(
            next(firsts),
            kind="interface",
            name=each.name,
            region=regions[each.region_index],
            owner=operators[each.owner_index],
            source=regions[member.source],
            destination=regions[member.destination],
            weights={
                f"{x.line_name} {regions[x.source]}": weight
                for x, weight in zip(members, each.weights, strict=True)
            },
        )
    for index, region in enumerate(regions):
        line = generator.choice([each for each in directions if each.source == index])
        # A source with no other way to the destination makes the line a transit line.
        sources = [
            x.source
            for x in directions
            if x.destination == index
            and x.source != line.destination
            and not any(
                (y.source, y.destination) == (x.source, line.destination) for y in directions
            )
        ]
        add_probe(
            next(firsts),
            kind="line",
            name=line.line_name,
            region=region,
            owner=operators[line.owner_index],
            source=regions[generator.choice(sources or [index])],
            destination=regions[line.destination],
            weights={f"{line.line_name} {region}": 1000},
        )
    sink_first = next(firsts)
    for region in regions:
        sources = [each for each in regions if each != region]
        fields = {"kind": "sink", "region": region, "destination": region}
        fields["owner"] = generator.choice(operators)
        add_probe(sink_first, name="probe", source=generator.choice(sources), **fields)
        add_probe(
            now,
            _RUNNING_INTERVAL_COUNT,
            name="running-probe",
            source=generator.choice(sources),
            is_running=True,
            prices=[generator.randint(0, 9000) / 100 for _ in range(_RUNNING_INTERVAL_COUNT)],
            **fields,
        )
    return probes


def read_summary(cluster_directory: Path, start: float, end: float) -> Summary:
    command = [sys.executable, "-m", "cerise", "shift", "export", "--cluster", cluster_directory]
    command += ["--summary", "--format", "json", "--timeout", "60s"]
    for option, seconds in ("--start", start), ("--end", end):
        command += [option, datetime.fromtimestamp(seconds, UTC).isoformat()]
    rows = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)["rows"]
    return Summary(start, end, {name: sum(x[name] for x in rows) for name in _ENERGY_COLUMNS})


async def run_probes(
    cluster_directory: Path, run: ProbeRun, seed: int, is_stopping: Callable[[], bool]
) -> None:
    async def run_probe(record: ProbeRecord) -> None:
        await Probe(cluster_directory, record, seed).run(is_stopping)

    generator, start = random.Random(seed), int(time.time())
    run.probes = plan_probes(load_alliance(cluster_directory).topology, generator)
    await asyncio.gather(*map(run_probe, run.probes))
    first, end = run.probes[-1].intervals
    cuts = sorted(generator.sample(range(start, int(time.time())), 2))
    for period in itertools.pairwise([first * 300, *cuts, end * 300]):
        run.summaries.append(read_summary(cluster_directory, *period))
