"""The faults. Each scenario ends with every region serving, and every link healed."""

import asyncio
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from benchmarks.region_loss.control_room import ControlRoom
from benchmarks.region_loss.deployment import CampaignError, Deployment, Machine, wait_until
from benchmarks.region_loss.record import Loss, Record
from benchmarks.region_loss.sites import PythonSite, Site


class Scenarios:
    """Each `run_*` method takes the region to lose."""

    def __init__(
        self,
        deployment: Deployment,
        record: Record,
        control_room: ControlRoom,
        sites: list[Site],
    ) -> None:
        self._deployment, self._record, self._control_room = deployment, record, control_room
        self._sites = sites
        self._first_backups: dict[str, Path] = {}

    async def create_first_backups(self) -> None:
        for region, machine in self._deployment.machines.items():
            self._first_backups[region] = await self._create_backup(machine, machine.replicas[0])

    def _distribute_manifest(self) -> None:
        """A client of a single region reaches no gateway after that region has moved."""
        clients = [self._control_room.owner, *self._control_room.operators.values()]
        clients += [site.client for site in self._sites if isinstance(site, PythonSite)]
        for client in clients:
            client.adopt_alliance(self._deployment.alliance)

    def _list_peers(self, region: str) -> list[Machine]:
        return [each for each in self._deployment.machines.values() if each.region != region]

    async def _start_loss(self, region: str) -> Loss:
        """Let `region` get ahead of its peers, by long delays or a partition."""
        deployment, peers = self._deployment, self._list_peers(region)
        self._record.losses.append(loss := Loss(region, time.time()))
        self._record.fault_count += 1
        deployment.set_delay(random.choice((0.005, 0.025, 0.04)))
        await asyncio.sleep(1)
        # A burst leaves shifts whose acceptance has reached only their sites.
        for _ in range(20):
            for site in self._sites:
                if site.source == region:
                    site.start_task(site.run_shift(max_power_kw=2_000))
            await asyncio.sleep(0.01)
        cut_peers = random.sample(peers, random.choice((len(peers), random.randrange(len(peers)))))
        deployment.cut_links(deployment.machines[region], cut_peers)
        await asyncio.sleep(random.choice((0.02, 0.1, 0.4, 2)))
        print(f"  {region} is lost while cut off from {[each.region for each in cut_peers]}")
        return loss

    def _destroy_region(self, region: str, survivor: str | None = None) -> Machine:
        machine = self._deployment.machines[region]
        machine.kill_nodes(random.choice((machine.nodes, machine.replicas)))
        machine.wipe_disks(name for name in machine.replicas if name != survivor)
        return machine

    async def _run_recovery(self, loss: Loss, *options: str) -> dict:
        """Follow the manual: repeat the command while it exits with 4."""
        deployment = self._deployment
        arguments = "region", "recover", loss.region, "--confirm", "--wait", "40s", *options
        for _ in range(3):
            result = await deployment.run_command(
                deployment.authority, *arguments, "--cluster", deployment.authority.path
            )
            if result.get("exit_code") != 4:
                break
            print(f"  {result['error']}")
        if "exit_code" in result:
            raise CampaignError(f"the recovery of {loss.region} failed: {result}")
        loss.listed_ids += [each["id"] for each in result["accepted_shifts"]]
        print(
            f"  {loss.region}: {result['step']} from {result['source_node']}, "
            f"{len(result['accepted_shifts'])} listed, unconfirmed {result['unconfirmed_lines']}"
        )
        return result

    async def _finish_loss(self, loss: Loss, *options: str) -> None:
        result = await self._run_recovery(loss, *options)
        self._distribute_manifest()
        if result["unconfirmed_lines"] and not loss.is_overlapping:
            self._record.failures.append(f"a single loss left {result['unconfirmed_lines']}")
        await self._deployment.wait_until_serving(loss.region)
        loss.end = time.time()

    async def _restart_nodes(self, machine: Machine) -> None:
        # Packets in flight are lost with the machine.
        await asyncio.sleep(0.2)
        self._deployment.heal_links()
        self._deployment.start_nodes(machine)

    async def _lose_disks(self, region: str, has_survivor: bool = False) -> Loss:
        loss = await self._start_loss(region)
        survivor = random.choice(self._deployment.machines[region].replicas)
        await self._restart_nodes(self._destroy_region(region, survivor if has_survivor else None))
        return loss

    async def _create_backup(self, machine: Machine, name: str) -> Path:
        path = self._deployment.path / f"backup-{time.time_ns()}"
        await self._deployment.check_command(machine, "node", "backup", machine.path / name, path)
        return path

    async def _wait_for_rebuild(self, region: str) -> None:
        async def is_rebuilding() -> bool:
            return bool((await self._deployment.fetch_leader_status(region)).get("awaited_regions"))

        await wait_until(is_rebuilding, f"rebuild in {region}")

    async def _start_stalled_recovery(self, loss: Loss) -> tuple[asyncio.Task[dict], Machine]:
        """Return the running command, and the peer that the rebuild cannot reach."""
        peer = random.choice(self._list_peers(loss.region))
        self._deployment.cut_links(self._deployment.machines[loss.region], [peer])
        command = asyncio.create_task(self._run_recovery(loss))
        await self._wait_for_rebuild(loss.region)
        return command, peer

    async def run_empty(self, region: str) -> None:
        await self._finish_loss(await self._lose_disks(region))

    async def run_at_once(self, region: str) -> None:
        """No other fault precedes the loss, so it can directly follow an activation."""
        self._record.losses.append(loss := Loss(region, time.time() - 0.2))
        self._record.fault_count += 1
        await self._restart_nodes(self._destroy_region(region))
        await self._finish_loss(loss)

    async def run_long_outage(self, region: str) -> None:
        """The IDs in doubt leave the admission window."""
        loss = await self._lose_disks(region)
        await asyncio.sleep(70)
        await self._finish_loss(loss)

    async def run_corrupt(self, region: str) -> None:
        """On each disk, 512 bytes of about half of the files are overwritten."""
        loss, machine = await self._start_loss(region), self._deployment.machines[region]
        machine.kill_nodes(machine.replicas)
        for path in sorted(machine.path.glob("*-replica-*/data/raft/**/*")):
            if path.is_file() and (content := path.read_bytes().rstrip(bytes(1))):
                with path.open("r+b") as file:
                    file.seek(random.randrange(len(content)))
                    file.write(random.randbytes(random.choice((0, 512))))
        await self._restart_nodes(machine)
        await self._finish_loss(loss)

    async def run_empty_behind_partition(self, region: str) -> None:
        """The empty replicas run for a while before they can learn what they have lost."""
        loss = await self._start_loss(region)
        machine = self._deployment.machines[region]
        # The gateway keeps its lease.
        machine.kill_nodes(machine.replicas)
        machine.wipe_disks(machine.replicas)
        self._deployment.isolate_machines([machine])
        self._deployment.start_nodes(machine)
        await asyncio.sleep(12)
        self._deployment.heal_links()
        await self._finish_loss(loss)

    async def run_survivor(self, region: str) -> None:
        await self._finish_loss(await self._lose_disks(region, has_survivor=True))

    async def run_backup(self, region: str) -> None:
        machine = self._deployment.machines[region]
        backup = await self._create_backup(machine, name := random.choice(machine.replicas))
        await asyncio.sleep(random.uniform(0, 4))
        await self._restore_backup(machine, name, backup)

    async def run_first_backup(self, region: str) -> None:
        """The backup is from the start of the campaign, before any upgrade or recovery."""
        machine = self._deployment.machines[region]
        await self._restore_backup(machine, machine.replicas[0], self._first_backups[region])

    async def _restore_backup(self, machine: Machine, name: str, backup: Path) -> None:
        region = machine.region
        loss = await self._start_loss(region)
        self._destroy_region(region)
        await self._deployment.check_command(
            machine, "node", "restore", backup, machine.path / name
        )
        await self._restart_nodes(machine)
        await self._finish_loss(loss)

    async def run_cut_off(self, region: str) -> None:
        """The region keeps running behind a partition, and returns beside its replacement."""
        deployment = self._deployment
        loss = await self._start_loss(region)
        deployment.isolate_machines([deployment.machines[region]])
        deployment.set_delay(0.005)
        self._record.replaced_machines[deployment.machines[region].number] = time.time()
        previous = await deployment.replace_machine(region)
        await self._finish_loss(loss)
        await asyncio.sleep(3)
        deployment.heal_links()
        await asyncio.sleep(5)
        previous.kill_nodes(previous.nodes)

    async def run_cut_off_from_authority(self, region: str) -> None:
        """Like `run_cut_off`, but one peer stays with the old group, and lacks the revisions."""
        deployment = self._deployment
        loss = await self._start_loss(region)
        deployment.heal_links()
        old_side = [deployment.machines[region], random.choice(self._list_peers(region))]
        deployment.isolate_machines(old_side)
        self._record.replaced_machines[old_side[0].number] = time.time()
        previous = await deployment.replace_machine(region)
        command = asyncio.create_task(self._finish_loss(loss))
        await self._wait_for_rebuild(region)
        await asyncio.sleep(2)
        deployment.heal_links()
        await command
        await asyncio.sleep(3)
        previous.kill_nodes(previous.nodes)

    async def run_faults_in_rebuild(self, region: str) -> None:
        deployment = self._deployment
        loss = await self._lose_disks(region, has_survivor=random.random() < 0.5)
        command, _ = await self._start_stalled_recovery(loss)
        for index in range(4):
            if index == 2:
                deployment.heal_links()
            machine = deployment.machines[random.choice((region, *deployment.machines))]
            leader = (await deployment.fetch_leader_status(machine.region)).get("name")
            names = random.choice(([leader], [leader], machine.replicas))
            fault = random.choice(("kill", "pause"))
            print(f"  {fault} {names}")
            self._record.fault_count += 1
            if fault == "kill":
                machine.kill_nodes(names)
                deployment.start_nodes(machine)
            else:
                machine.send_signal(names, signal.SIGSTOP)
                await asyncio.sleep(random.uniform(0.2, 2))
                machine.send_signal(names, signal.SIGCONT)
            await asyncio.sleep(random.uniform(0, 1))
        await command
        await self._finish_loss(loss)

    async def run_interrupted(self, region: str) -> None:
        """The command is killed at random times, and then runs twice at once."""
        loss = await self._lose_disks(region, has_survivor=random.random() < 0.7)
        revision = self._deployment.alliance.revision
        for _ in range(30):
            self._record.fault_count += 1
            with suppress(TimeoutError):
                await asyncio.wait_for(self._run_recovery(loss), random.uniform(0.5, 3))
            if self._deployment.alliance.revision > revision:
                break
        await asyncio.gather(self._run_recovery(loss), self._finish_loss(loss))
        if (count := self._deployment.alliance.revision - revision) != 1:
            self._record.failures.append(f"the repeated command signed {count} revisions")

    async def _wait_for_revision(self, previous: int) -> None:
        async def is_signed() -> bool:
            return self._deployment.alliance.revision > previous

        await wait_until(is_signed, "revision")

    async def run_paused_majority(self, region: str) -> None:
        """Two replicas with valid keys resume, and may lead, after the revision is signed."""
        deployment, machine = self._deployment, self._deployment.machines[region]
        loss, revision = await self._start_loss(region), deployment.alliance.revision
        leader = (await deployment.fetch_leader_status(region)).get("name")
        source = next(name for name in machine.replicas if name != leader)
        paused_names = [name for name in machine.replicas if name != source]
        machine.send_signal(paused_names, signal.SIGSTOP)
        deployment.heal_links()
        await asyncio.sleep(1)
        command = asyncio.create_task(self._finish_loss(loss, "--from", source))
        await self._wait_for_revision(revision)
        await asyncio.sleep(random.choice((0, 3, 12)))
        machine.send_signal(paused_names, signal.SIGCONT)
        await command

    async def run_faults_in_restart(self, region: str) -> None:
        """Replicas are killed, and may lose their disks, while they enter the new epoch."""
        deployment, machine = self._deployment, self._deployment.machines[region]
        loss, revision = await self._lose_disks(region, True), deployment.alliance.revision
        command = asyncio.create_task(self._run_recovery(loss))
        await self._wait_for_revision(revision)
        for _ in range(3):
            await asyncio.sleep(random.uniform(0, 4))
            names = random.sample(machine.replicas, random.randint(1, 3))
            machine.kill_nodes(names)
            machine.wipe_disks(wiped_names := names[: random.randint(0, 1)])
            deployment.start_nodes(machine)
            self._record.fault_count += 1
            print(f"  killed {names}, wiped {wiped_names}")
        await command
        await self._finish_loss(loss)

    async def run_blackout(self, region: str) -> None:
        """Every machine loses power, and one also its disks."""
        loss, machines = await self._start_loss(region), self._deployment.machines.values()
        for machine in machines:
            machine.kill_nodes(machine.nodes)
        lost = self._deployment.machines[region]
        self._destroy_region(region, random.choice((None, lost.replicas[0])))
        for machine in machines:
            await self._restart_nodes(machine)
        await self._finish_loss(loss)

    async def run_twice(self, region: str) -> None:
        """The region is lost again as soon as it serves."""
        await self.run_empty(region)
        await self.run_at_once(region)

    async def run_loss_in_rebuild(self, region: str) -> None:
        """The region is lost again before all peers have reported."""
        loss = await self._lose_disks(region)
        command, _ = await self._start_stalled_recovery(loss)
        await asyncio.sleep(1)
        command.cancel()
        survivor = random.choice((None, *self._deployment.machines[region].replicas))
        self._record.fault_count += 1
        await self._restart_nodes(self._destroy_region(region, survivor))
        await self._finish_loss(loss)

    async def run_consecutive(self, region: str) -> None:
        """Another region is lost as soon as the command has returned."""
        loss = await self._lose_disks(region)
        await self._run_recovery(loss)
        other = random.choice(self._list_peers(region)).region
        await self.run_at_once(other)
        await self._finish_loss(loss)

    async def _copy_machine(self, machine: Machine) -> Path:
        machine.send_signal(machine.nodes, signal.SIGSTOP)
        await asyncio.sleep(0.1)
        copy_path = shutil.copytree(machine.path, machine.path.with_suffix(".copy"))
        machine.send_signal(machine.nodes, signal.SIGCONT)
        return copy_path

    def _install_copy(self, machine: Machine, copy_path: Path) -> None:
        machine.kill_nodes(machine.nodes)
        shutil.rmtree(machine.path)
        copy_path.rename(machine.path)

    async def _roll_back_machine(self, machine: Machine, copy_path: Path) -> None:
        deployment, region = self._deployment, machine.region
        loss = await self._start_loss(region)
        self._install_copy(machine, copy_path)
        if random.random() < 0.5:
            deployment.cut_links(machine, random.sample(self._list_peers(region), 1))
        else:
            deployment.isolate_machines([machine])
        deployment.start_nodes(machine)
        await asyncio.sleep(12)
        deployment.heal_links()
        await self._finish_loss(loss)

    async def run_rollback(self, region: str) -> None:
        """Every disk returns as an old copy, so only the peers can tell."""
        machine = self._deployment.machines[region]
        await self._roll_back_machine(machine, await self._copy_machine(machine))

    async def run_rollback_across_recovery(self, region: str) -> None:
        """The old copy, with its manifest, is from before an earlier recovery."""
        machine = self._deployment.machines[region]
        copy_path = await self._copy_machine(machine)
        await self.run_survivor(region)
        await self._roll_back_machine(machine, copy_path)

    async def run_rollback_into_rebuild(self, region: str) -> None:
        """The old copy is from the middle of a rebuild of the present epoch."""
        loss = await self._lose_disks(region)
        command, _ = await self._start_stalled_recovery(loss)
        copy_path = await self._copy_machine(machine := self._deployment.machines[region])
        self._deployment.heal_links()
        await command
        await self._finish_loss(loss)
        await self._roll_back_machine(machine, copy_path)

    async def run_power_loss(self, region: str) -> None:
        """No disk is lost, so the region must serve again without a command."""
        machine = self._deployment.machines[region]
        await self._start_loss(region)
        self._record.losses.pop()
        machine.kill_nodes(machine.nodes)
        await self._restart_nodes(machine)
        await self._deployment.wait_until_serving(region)

    async def run_two_regions(self, region: str) -> None:
        """Two regions are lost at once. Their owners confirm the lines as the manual says."""
        loss = await self._start_loss(region)
        other = random.choice(self._list_peers(region)).region
        self._record.losses.append(other_loss := Loss(other, loss.start))
        machines = [self._deployment.machines[name] for name in (region, other)]
        for machine in machines:
            machine.send_signal(machine.nodes, signal.SIGSTOP)
        for machine in machines:
            self._destroy_region(machine.region, random.choice(machine.replicas))
            machine.send_signal(machine.nodes, signal.SIGCONT)
        await self._finish_overlap([loss, other_loss])

    async def run_rollback_beside_loss(self, region: str) -> None:
        """One region loses its disks while another returns as an old copy."""
        other = random.choice(self._list_peers(region))
        start, copy_path = time.time(), await self._copy_machine(other)
        loss = await self._start_loss(region)
        self._record.losses.append(other_loss := Loss(other.region, start))
        loss.start = start
        self._destroy_region(region)
        self._install_copy(other, copy_path)
        await self._finish_overlap([loss, other_loss])

    async def _finish_overlap(self, losses: list[Loss]) -> None:
        for loss in losses:
            loss.is_overlapping = True
            await self._restart_nodes(self._deployment.machines[loss.region])
        await asyncio.gather(*map(self._finish_loss, losses))
        await asyncio.gather(*(site.reconcile_shifts(losses[0].start) for site in self._sites))
        await asyncio.gather(*(self._control_room.confirm_lines(each.region) for each in losses))
        for loss in losses:
            loss.end = time.time()


def list_scenario_names() -> list[str]:
    return [name.removeprefix("run_") for name in vars(Scenarios) if name.startswith("run_")]


def get_scenario(scenarios: Scenarios, name: str) -> Callable[[str], Awaitable[None]]:
    return getattr(scenarios, f"run_{name}")
