"""The product's aggregator or operator with hooks for faults, deviations and recording.

A fork server imports this module once, so a node starts in milliseconds instead of seconds.
"""

import contextlib
import functools
import gc
import inspect
import multiprocessing
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cerise.config.alliance import Role
from cerise.config.layout import NodeDirectory
from cerise.crypto import RoundCipher
from cerise.crypto.precompile import compile_kernels
from cerise.errors import CeriseError
from cerise.learning.training.gradient import Update
from cerise.rounds import protocol
from cerise.rounds.aggregator import chunk_service, leader, run_aggregator, server
from cerise.rounds.certificates import compute_digest
from cerise.rounds.chunk_client import fetch_chunk
from cerise.rounds.keys.participant import Participant
from cerise.rounds.log import commands, deadlines
from cerise.rounds.operator import certifier, contributor, holder, run_operator
from cerise.rounds.operator.trainers import RegressionTrainer
from cerise.rounds.signing import decode_statement
from cerise.rounds.statements import Header
from cerise.runtime.process import run_node
from cerise.transport import Connection
from tests.rounds.scenario import Scenario, read_scenario
from tests.rounds.scripted_aggregator import add_offset

compile_kernels()
# A collection in a forked node would otherwise copy every page.
gc.freeze()

_STEP_BY_COMMAND = {
    commands.JoinRound: "train",
    commands.AddContribution: "seal",
    commands.AddEndorsement: "endorse",
    commands.AddPartialDecryption: "decrypt",
    commands.AddCertification: "certify",
}


def wrap_function(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """Replace `owner.name` with `wrapper(original, *arguments)`."""
    original = getattr(owner, name)
    setattr(owner, name, functools.wraps(original)(lambda *items: wrapper(original, *items)))


class Hooks:
    """Installs the hooks in one node's process."""

    def __init__(self, directory: NodeDirectory) -> None:
        self._directory = directory
        self._name = directory.path.name
        self._cluster_path = directory.path.parents[1]

    def read_scenario(self) -> Scenario:
        return read_scenario(self._cluster_path)

    def is_deviating(self, deviation: str) -> bool:
        return self.read_scenario().deviations.get(self._name) == deviation

    def reach_step(self, step: str | None) -> None:
        """Signal this process if the scenario says so. The marker makes it happen once."""
        expected_step, signal_number = self.read_scenario().signals.get(self._name, ("", 0))
        marker_path = self._directory.path / "signalled"
        if step == expected_step and not marker_path.exists():
            marker_path.touch()
            os.kill(os.getpid(), signal_number)

    def install_recorder(self) -> None:
        """Append every frame that this process sends, before TLS, to a file."""
        path = self._directory.path / "traffic"

        def record_frame(send: Any, connection: Connection, kind: int, *parts: bytes) -> Any:
            if parts and self.read_scenario().is_recording:
                with path.open("ab") as file:
                    file.write(b"".join(parts))
            return send(connection, kind, *parts)

        wrap_function(Connection, "send", record_frame)

    def install_aggregator_hooks(self) -> None:
        # A loaded test machine must not look like operators that fail to join.
        deadlines._MIN_JOIN_SECONDS = 3600.0
        wrap_function(leader, "find_next_deadline", self._find_deadline)
        wrap_function(leader, "_commit_or_skip", self._commit_command)
        wrap_function(server.CallDispatcher, "_dispatch_call", self._dispatch_call)
        wrap_function(chunk_service.ChunkService, "get_body_sum", self._get_body_sum)

    def install_operator_hooks(self) -> None:
        wrap_function(contributor, "send_upload", self._send_upload)
        wrap_function(RegressionTrainer, "compute_update", self._compute_update)
        wrap_function(RoundCipher, "decrypt_partially", self._decrypt_partially)
        wrap_function(Participant, "_reveal_share", self._reveal_share)
        wrap_function(Participant, "_check_commitments", self._check_commitments)
        for step, module, name in (
            ("train", contributor, "create_upload"),
            ("upload", contributor, "send_upload"),
            ("sum", certifier, "fetch_body_sums"),
            ("endorse", holder, "endorse_manifest"),
            ("decrypt", holder, "upload_chunks"),
            ("certify", certifier, "certify_model"),
            ("store", certifier, "store_model"),
        ):
            self._hook_step(step, module, name)

    def _hook_step(self, step: str, module: object, name: str) -> None:
        def call_step(original: Any, *arguments: Any) -> Any:
            self.reach_step(step)
            return original(*arguments)

        async def await_step(original: Any, *arguments: Any) -> Any:
            return await call_step(original, *arguments)

        is_async = inspect.iscoroutinefunction(inspect.unwrap(getattr(module, name)))
        wrap_function(module, name, await_step if is_async else call_step)

    def _find_deadline(
        self, original: Any, state: Any, schedule: Any, settings: Any, now: float
    ) -> Any:
        scenario = self.read_scenario()
        deadline = original(
            state, schedule, msgspec.structs.replace(settings, **scenario.settings), now
        )
        if deadline is None:
            return None
        is_gated = state.active is None and state.last_opened_round > scenario.open_after_round
        poll_seconds = now + 0.05
        return deadline._replace(due_seconds=poll_seconds) if is_gated else deadline

    async def _commit_command(self, original: Any, replica: Any, command: Any) -> None:
        if isinstance(command, commands.PublishModel):
            self.reach_step("publish")
        await original(replica, command)

    async def _dispatch_call(self, original: Any, dispatcher: Any, index: int, call: Any) -> Any:
        match call:
            case protocol.PutChunk():
                self.reach_step("store" if call.bucket.kind == "model" else "upload")
            case protocol.GetBodySum():
                self.reach_step("sum")
            case protocol.Submit():
                self.reach_step(_STEP_BY_COMMAND.get(type(call.command)))
        return await original(dispatcher, index, call)

    async def _get_body_sum(self, original: Any, service: Any, call: Any) -> bytes:
        data: bytes = await original(service, call)
        return add_offset(data) if self.is_deviating("offset sum") else data

    def _compute_update(self, original: Any, *arguments: Any) -> Any:
        update = original(*arguments)
        if self.is_deviating("nan update"):
            update.values[3] = np.nan
        return Update(update.values[:-1]) if self.is_deviating("short update") else update

    def _decrypt_partially(self, original: Any, *arguments: Any) -> bytes:
        data: bytes = original(*arguments)
        return data[:-64] + bytes(64) if self.is_deviating("wrong partial") else data

    def _reveal_share(self, original: Any, *arguments: Any) -> Any:
        statement = original(*arguments)
        if self.is_deviating("changed share"):
            return msgspec.structs.replace(statement, share=bytes(len(statement.share)))
        return statement

    def _check_commitments(self, original: Any, *arguments: Any) -> None:
        if self.read_scenario().checks_commitments:
            original(*arguments)

    async def _send_upload(self, original: Any, session: Any, upload: contributor.Upload) -> None:
        deviation = self.read_scenario().deviations.get(self._name)
        links, bucket = session.services.links, session.ciphertext_bucket
        chunks = list(upload.chunks)

        def sign_upload(**changes: Any) -> contributor.Upload:
            header = msgspec.structs.replace(
                decode_statement(upload.header.payload, Header),
                chunk_digests=tuple(map(compute_digest, chunks)),
                **changes,
            )
            return contributor.Upload(session.services.signer.sign_statement(header), chunks)

        async def put_chunk(digest: bytes, data: bytes) -> None:
            await links.call_slot(0, protocol.PutChunk(bucket, digest, memoryview(data)), None)

        def compute_update(operator_index: int = session.key_share.operator_index) -> Any:
            trainer = RegressionTrainer(operator_index)
            return trainer.compute_update(session.parent.state, session.round_number).values

        match deviation:
            case "bad proof":
                chunks[0] = chunks[0][:-8] + bytes(8)
                upload = sign_upload()
            case "short body":
                chunks[-1] = chunks[-1][:-4]
                upload = sign_upload()
            case "wrong parent":
                upload = sign_upload(parent_digest=bytes(32))
            case "wrong epoch":
                upload = sign_upload(epoch=999)
            case "wrong round":
                upload = sign_upload(round_number=session.round_number + 1)
            case "corrupt chunk":
                with self._save_error():
                    await put_chunk(compute_digest(chunks[0]), chunks[0][:-1] + b"?!")
            case "duplicate upload":
                await original(session, upload)
            case "second encryption":
                await original(session, upload)
                cipher = session.cipher
                chunks = list(cipher.encrypt(cipher.quantize(compute_update()), session.key_share))
                upload = sign_upload()
            case "leak update":
                data = compute_update().tobytes()
                await put_chunk(compute_digest(data), data)
            case "leak plaintext sum":
                updates = [compute_update(index) for index in range(3)]
                data = sum(session.cipher.quantize(item).values for item in updates).tobytes()
                await put_chunk(compute_digest(data), data)
            case "leak encrypted sum":
                active = await session.wait_for_round(lambda active: len(active.headers) >= 2)
                bodies = []
                for signed in list(active.headers.values())[:2]:
                    digest = decode_statement(signed.payload, Header).chunk_digests[1]
                    body = await fetch_chunk(links, bucket, 1, digest)
                    bodies.append(session.cipher.codec.decode_body(body))
                data = (bodies[0] + bodies[1]).tobytes()
                await put_chunk(compute_digest(data), data)
        await original(session, upload)

    @contextlib.contextmanager
    def _save_error(self) -> Any:
        try:
            yield
        except CeriseError as error:
            (self._directory.path / "error").write_text(str(error))


def run_instrumented_node(path: Path) -> None:
    """Run the node in directory `path` until it is stopped or the test process exits."""
    directory = NodeDirectory(path)
    os.setpgid(0, 0)
    log_descriptor = os.open(directory.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    os.dup2(log_descriptor, 1)
    os.dup2(log_descriptor, 2)
    hooks = Hooks(directory)
    hooks.install_recorder()

    def load_role(context: Any) -> Any:
        if context.node.role is Role.AGGREGATOR:
            hooks.install_aggregator_hooks()
            return run_aggregator
        hooks.install_operator_hooks()
        return run_operator

    parent = multiprocessing.parent_process()
    assert parent is not None
    run_node(directory, load_role, parent.sentinel)
