"""Lose and recover regions under load, and check what the clients recorded.

Run `unshare -n python -m benchmarks.region_loss DIRECTORY SCENARIO...` as root from the repository.
It needs `ip`, `nsenter` and `curl`. Without a scenario, it checks the record in DIRECTORY again.
journal/region-loss-check.md has the promises and the results.
"""

import argparse
import asyncio
import random
import socket
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.region_loss import checks
from benchmarks.region_loss.control_room import ControlRoom
from benchmarks.region_loss.deployment import OPERATORS, CampaignError, Deployment, wait_until
from benchmarks.region_loss.network import Network
from benchmarks.region_loss.planting import check_planted_errors
from benchmarks.region_loss.record import Record
from benchmarks.region_loss.scenarios import Scenarios, get_scenario, list_scenario_names
from benchmarks.region_loss.sites import HttpSite, PythonSite, Site


async def create_sites(deployment: Deployment, record: Record) -> list[Site]:
    """Return three sites for each region. The last of them is slow to acknowledge."""
    sites = []
    for operator in OPERATORS:
        await deployment.run_authority(
            "token", "issue", "--operator", operator, "--sites", "1-12",
            "--output-directory", deployment.path / operator,
        )  # fmt: skip
    for region in deployment.machines:
        for site_type in PythonSite, HttpSite, HttpSite:
            operator, index = OPERATORS[len(sites) % len(OPERATORS)], len(sites) + 1
            token = (deployment.path / operator / f"site-{index}.token").read_text().strip()
            sites.append(site_type(f"{operator}/{index}", region, token, deployment, record))
            await sites[-1].connect()
        sites[-1].acknowledgement_delay_seconds = 4
    return sites


async def upgrade_nodes(deployment: Deployment) -> None:
    """Restart one node of each region at a time with this release, and activate it."""
    deployment.python = sys.executable
    for index in range(4):
        for machine in deployment.machines.values():
            process = machine.processes.pop(machine.nodes[index])
            await asyncio.to_thread(process.communicate)
            deployment.start_nodes(machine)
        for region in deployment.machines:
            await deployment.wait_until_serving(region)
    await deployment.run_authority("member", "activate")


async def wait_for_acceptance(record: Record, region: str) -> None:
    start = time.time()

    async def has_acceptance() -> bool:
        return any(
            each.request.source == region and each.started < time.time()
            for each in list(record.shifts.values())[-2000:]
            if each.exchanges and each.exchanges[0].sent > start
        )

    await wait_until(has_acceptance, f"acceptance in {region}", 30)


async def read_final_state(sites: list[Site], control_room: ControlRoom, record: Record) -> None:
    async def are_sites_idle() -> bool:
        return not any(site.tasks for site in sites)

    async def look_up_shifts(site: Site) -> None:
        histories = list(site.histories.values())
        for start in range(0, len(histories), 20):
            batch = histories[start : start + 20]
            await asyncio.gather(*(site.repeat_exchange("lookup", each) for each in batch))

    for _ in range(2):
        await asyncio.sleep(1)
        await wait_until(are_sites_idle, "final response to every site", 60)
    record.drained = time.time()
    await asyncio.gather(*map(look_up_shifts, sites))
    await asyncio.gather(*map(control_room.read_line, control_room.directions))
    await asyncio.gather(*map(control_room.read_events, OPERATORS))
    scopes = control_room.list_export_scopes()
    for start in range(0, len(scopes), 4):
        await asyncio.gather(*(control_room.read_final_export(*x) for x in scopes[start:][:4]))


async def run_campaign(deployment: Deployment, record: Record, options: argparse.Namespace) -> None:
    deployment.python = options.release_python or sys.executable
    await deployment.set_up()
    sites = await create_sites(deployment, record)
    room = ControlRoom(deployment, record, {site.source: site.name for site in sites})
    scenarios = Scenarios(deployment, record, room, sites)
    load = asyncio.gather(
        *(site.run_load(options.rate / len(sites)) for site in sites),
        *map(room.run_changes, room.directions),
        *map(room.follow_events, OPERATORS),
        room.run_exports(),
    )
    await asyncio.sleep(3)
    await scenarios.create_first_backups()
    if options.release_python:
        await upgrade_nodes(deployment)
        record.activated = time.time()
    for scenario in options.scenarios:
        name, _, region = scenario.partition(":")
        region = region or random.choice(list(deployment.machines))
        print(f"{time.time():.1f} {name}:{region}")
        await get_scenario(scenarios, name)(region)
        for region in deployment.machines:
            await deployment.wait_until_serving(region)
        await asyncio.gather(*(wait_for_acceptance(record, each) for each in deployment.machines))
        if load.done():
            await load
    room.is_draining = True
    for site in sites:
        site.is_draining = True
    await asyncio.wait_for(load, 60)
    await asyncio.wait_for(read_final_state(sites, room, record), 180)


async def record_campaign(options: argparse.Namespace) -> Record:
    record = Record()
    with ExitStack() as exit_stack:
        deployment = Deployment(options.directory, Network(exit_stack), options.regions)
        exit_stack.callback(deployment.kill_all_nodes)
        try:
            await run_campaign(deployment, record, options)
        except (CampaignError, TimeoutError) as error:
            record.failures.append(repr(error))
            statuses = [await deployment.fetch_statuses(each) for each in deployment.machines]
            (options.directory / "statuses.json").write_bytes(msgspec.json.encode(statuses))
    return record


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    names = ", ".join(list_scenario_names())
    parser.add_argument("scenarios", nargs="*", help=f"NAME or NAME:REGION. The names: {names}")
    parser.add_argument("--regions", type=int, choices=(2, 3, 4), default=4)
    parser.add_argument("--rate", type=float, default=80, help="new shifts a second")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--release-python", help="create the alliance with this, then upgrade it")
    parser.add_argument("--plant", action="store_true", help="also check planted wrong answers")
    options = parser.parse_intermixed_args()
    options.directory = options.directory.resolve()
    record_path = options.directory / "record.msgpack"
    sys.stdout.reconfigure(line_buffering=True)
    if options.scenarios:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            parser.error("the campaign changes routes; run it with `unshare -n`")
        random.seed(options.seed)
        options.directory.mkdir(parents=True)
        record_path.write_bytes(msgspec.msgpack.encode(asyncio.run(record_campaign(options))))
    record = msgspec.msgpack.decode(record_path.read_bytes(), type=Record)
    is_correct = checks.print_report(record)
    if options.plant:
        is_correct &= check_planted_errors(record)
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
