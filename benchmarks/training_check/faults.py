"""The faults and the membership changes. A fault is a context manager that also repairs it."""

import contextlib
import random
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from benchmarks.training_check.deployment import Deployment
from cerise.bench.faults.hooks import Switch, map_switches
from cerise.bench.network import WideAreaNetwork
from cerise.cluster.roles import TRAINING_ROLES
from cerise.config.alliance import Role
from cerise.errors import CeriseError
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.certificates import ModelStatement, decode_certificate
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import decode_statement

OPERATOR_FAULTS = (
    "kill_nodes",
    "pause_nodes",
    "kill_at_step",
    "pause_at_step",
    "cut_links",
    "restore_old_disks",
    "wipe_disks",
    "step_clocks",
    "fill_disks",
    "corrupt_proofs",
    "corrupt_bodies",
    "rotate_key",
)
AGGREGATOR_FAULTS = (
    "kill_nodes",
    "pause_nodes",
    "cut_links",
    "restore_old_disks",
    "wipe_disks",
    "step_clocks",
    "fill_disks",
)
_STEPS = ("AddContribution", "AddEndorsement", "AddPartialDecryption", "AddCertification")


def _read_model_round(data_directory: Path) -> int:
    """Return the round of the model on an operator's disk, or -1."""
    path = data_directory / "rounds" / "model.certificate.json"
    if not path.exists():
        return -1
    payload = decode_certificate(path.read_bytes()).payload
    return decode_statement(payload, ModelStatement).round_number


class Faults:
    def __init__(
        self, cluster: Deployment, network: WideAreaNetwork, generator: random.Random
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._generator = generator
        self._routed_names = set(cluster.list_names())

    def choose_targets(self, role: Role, kind: str) -> list[str]:
        """Return up to five operators, or a minority of the aggregators with often their leader."""
        names = self._cluster.list_names(role)
        self._generator.shuffle(names)
        if role is Role.OPERATOR:
            return names[: 1 if kind.startswith("corrupt") else self._generator.randint(1, 5)]
        if self._generator.random() < 0.7:
            names.sort(key=lambda name: not self._cluster.get_node_status(name).get("leader"))
        return names[: self._generator.randint(1, len(names) // 2)]

    @contextmanager
    def kill_nodes(self, names: list[str]) -> Iterator[None]:
        self._cluster.kill_node(*names)
        yield
        self._cluster.start_nodes(names)

    @contextmanager
    def pause_nodes(self, names: list[str]) -> Iterator[None]:
        for name in names:
            self._cluster.pause_node(name)
        yield
        for name in names:
            self._cluster.resume_node(name)

    def kill_at_step(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        return self._signal_at_step(names, self._generator.choice(_STEPS), signal.SIGKILL)

    def pause_at_step(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        return self._signal_at_step(names, self._generator.choice(_STEPS), signal.SIGSTOP)

    @contextmanager
    def cut_links(self, names: list[str]) -> Iterator[None]:
        alliance = self._cluster.alliance
        peer_names = self._cluster.list_names(Role.AGGREGATOR)
        if names[0].startswith("aggregator"):
            peer_names = self._cluster.list_names()
        peer_names = self._generator.sample(peer_names, self._generator.randint(2, len(peer_names)))
        senders, receivers = (
            [alliance.get_node(name) for name in group if name in self._routed_names]
            for group in (names, peer_names)
        )
        is_one_way = self._generator.random() < 0.3
        with self._network.block_links(senders, receivers, is_one_way=is_one_way):
            yield

    @contextmanager
    def restore_old_disks(self, names: list[str]) -> Iterator[None]:
        """Restart the nodes from a copy of this moment, or from that of an earlier such fault."""
        paths = [self._cluster.directory / "copies" / f"{name}.old" for name in names]
        with self.pause_nodes(names):
            time.sleep(0.1)
            for name, path in zip(names, paths, strict=True):
                if not path.exists() or self._generator.random() < 0.5:
                    self._cluster.copy_disk(name, "old")
        yield
        with self.kill_nodes(names):
            for name, path in zip(names, paths, strict=True):
                self._cluster.replace_disk(name, path)

    @contextmanager
    def wipe_disks(self, names: list[str]) -> Iterator[None]:
        with self.kill_nodes(names):
            for name in names:
                self._cluster.replace_disk(name, None)
            yield

    def step_clocks(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        seconds = self._generator.choice((-1, 1)) * self._generator.choice((5, 90, 3600, 864_000))
        return self._set_switch(names, Switch.CLOCK_OFFSET_SECONDS, seconds)

    def fill_disks(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        return self._set_switch(names, Switch.IS_DISK_FULL, 1)

    def corrupt_proofs(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        return self._set_switch(names, Switch.IS_UPLOAD_CORRUPT, 1)

    def corrupt_bodies(self, names: list[str]) -> contextlib.AbstractContextManager[None]:
        return self._create_files(names, "corrupt-body", "")

    @contextmanager
    def rotate_key(self, names: list[str]) -> Iterator[None]:
        """Start a key generation, and kill the nodes during it."""
        timeout_seconds = self._generator.uniform(0.5, 3)
        with contextlib.suppress(CeriseError):
            call_aggregators(self._cluster.path, lambda client: client.rotate_key(timeout_seconds))
        with self.kill_nodes(names):
            yield

    def replay_round(self, slow_clock_count: int = 9) -> None:
        """Roll back every disk to before a published round."""
        self._cluster.wait_for_round_start(3)
        round_number = self._cluster.get_clock_round() + 1
        self._repeat_round(round_number, *self._copy_all_disks(), slow_clock_count)

    def replay_all_clocks(self) -> None:
        """The operators then decrypt a second sum, as docs/security.md states."""
        self.replay_round(len(self._cluster.list_names(Role.OPERATOR)))

    def replay_seal(self) -> None:
        """Roll back every disk to when the uploads of a published round were stored."""
        cluster, operators = self._cluster, self._cluster.list_names(Role.OPERATOR)
        triggers = [cluster.get_node_directory(name).path / "trigger" for name in operators]
        cluster.wait_for_round_start(1)
        with self._signal_at_step(operators, "AddContribution", signal.SIGSTOP):
            time.sleep(1.1)
            round_number, deadline = cluster.get_clock_round(), time.monotonic() + 10
            while time.monotonic() < deadline and any(path.exists() for path in triggers):
                time.sleep(0.1)
            paths, published_round = self._copy_all_disks()
        self._repeat_round(round_number, paths, published_round, 9)

    def kill_all(self) -> None:
        with self.kill_nodes(self._cluster.list_names()):
            pass

    def add_operator(self) -> None:
        name = f"o{len(self._cluster.operator_fields)}"
        self._cluster.operator_fields[name] = ""
        self._cluster.apply_topology()
        self._cluster.import_history(f"operator-{name}")
        self._cluster.start_node(f"operator-{name}", wait=False)

    def add_line_owner(self) -> None:
        self._cluster.operator_fields[f"o{len(self._cluster.operator_fields)}"] = ", trains = false"
        self._cluster.apply_topology()

    def remove_operator(self) -> None:
        self._end_training(", active = false")

    def stop_training(self) -> None:
        self._end_training(", trains = false")

    def raise_offset(self) -> None:
        self._cluster.round_offset_days += 1
        self._cluster.apply_topology()

    def upgrade_half(self) -> None:
        self._upgrade_nodes(list(self._cluster.python_by_name)[::2])

    def activate_version(self) -> None:
        cluster = self._cluster
        self._upgrade_nodes(list(cluster.python_by_name))
        names = [node.name for node in cluster.list_nodes() if node.role not in TRAINING_ROLES]
        cluster.start_nodes(names)
        cluster.wait_until_ready(names + cluster.list_names())
        cluster.authority_python = sys.executable
        cluster.run_command("member", "activate", "--cluster", str(cluster.path))
        cluster.kill_node(*names)

    def _copy_all_disks(self) -> tuple[dict[str, Path], int]:
        """Also return the last round that the aggregators had published before, or -1."""
        names = self._cluster.list_names()
        report = call_aggregators(self._cluster.path, lambda client: client.list_rounds(1))
        with self.pause_nodes(names):
            time.sleep(0.1)
            paths = {name: self._cluster.copy_disk(name, "replay") for name in names}
        return paths, -1 if report.latest_model_round is None else report.latest_model_round

    def _repeat_round(
        self, round_number: int, paths: dict[str, Path], published_round: int, slow_count: int
    ) -> None:
        """Once the round is published, restart all nodes but one operator from `paths`.

        The aggregators' clocks, and those of `slow_count` operators, go back to before the round.
        """
        cluster = self._cluster
        operators, aggregators = map(cluster.list_names, (Role.OPERATOR, Role.AGGREGATOR))
        cluster.wait_for_model(round_number, 60)
        cluster.kill_node(*paths)
        first_lost_round = (
            max(published_round, *(_read_model_round(paths[x]) for x in operators)) + 1
        )
        cluster.write_note("rollback", first=first_lost_round, last=cluster.get_clock_round())
        for name, path in paths.items():
            cluster.replace_disk(name, path)
        self._generator.shuffle(operators)
        round_time = create_schedule(cluster.alliance).get_start_seconds(round_number)
        set_clocks = partial(
            self._set_switch, aggregators + operators[:slow_count], Switch.CLOCK_OFFSET_SECONDS
        )
        with set_clocks(round_time - time.time() - 300):
            cluster.start_nodes(operators[:-1])
            while not all("key_epoch" in cluster.get_node_status(name) for name in operators[:-1]):
                time.sleep(0.2)
            # The aggregators start last, because log time follows a step only after a minute.
            with set_clocks(round_time - time.time() - 10):
                cluster.start_nodes(aggregators)
                time.sleep(30)
        cluster.start_nodes(operators)

    def _upgrade_nodes(self, names: list[str]) -> None:
        for name in names:
            del self._cluster.python_by_name[name]
            self._cluster.restart_node(name)

    def _end_training(self, fields: str) -> None:
        """The node is left running, as that of a member that does not cooperate."""
        name = self._generator.choice(self._cluster.list_names(Role.OPERATOR))
        self._cluster.operator_fields[name.removeprefix("operator-")] = fields
        self._cluster.apply_topology()

    @contextmanager
    def _signal_at_step(self, names: list[str], step: str, signal_number: int) -> Iterator[None]:
        with self._create_files(names, "trigger", f"{step} {signal_number}"):
            yield
        # A node that has just read its trigger signals itself meanwhile.
        time.sleep(0.5)
        for name in names:
            self._cluster.start_node(name, wait=False)
            self._cluster.resume_node(name)

    @contextmanager
    def _create_files(self, names: list[str], file_name: str, text: str) -> Iterator[None]:
        paths = [self._cluster.get_node_directory(name).path / file_name for name in names]
        for path in paths:
            path.with_suffix(".tmp").write_text(text)
            path.with_suffix(".tmp").rename(path)
        yield
        for path in paths:
            path.unlink(missing_ok=True)

    @contextmanager
    def _set_switch(self, names: list[str], switch: Switch, value: float) -> Iterator[None]:
        tables = [map_switches(self._cluster.get_node_directory(name).path) for name in names]
        for table in tables:
            table[switch] = value
        yield
        for table in tables:
            table[switch] = 0.0
