"""What the leader does unasked: it opens, seals, publishes and expires rounds."""

import contextlib
import time

import msgspec

from cerise.concurrency import run_all
from cerise.config.alliance import Alliance
from cerise.config.version_rules import applies_version_7_rules
from cerise.errors import UnavailableError
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.chunk_client import inspect_replicated_chunks
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.commands import Command, OpenRound, PublishModel
from cerise.rounds.log.deadlines import find_next_deadline
from cerise.rounds.protocol import Bucket
from cerise.rounds.refusals import RefusedError
from cerise.rounds.schedule import create_privacy_schedule, create_schedule
from cerise.rounds.signing import decode_statement

# Timers use the monotonic clock, so a step of the wall clock is noticed within this time.
_MAX_SLEEP_SECONDS = 1.0
_REPLICATION_POLL_SECONDS = 0.04


async def run_leader_duties(replica: LogReplica, links: AggregatorLinks) -> None:
    """Run for ever. While this aggregator does not lead, it waits."""
    await run_all(_enforce_deadlines(replica), _publish_models(replica, links))


async def _commit_or_skip(replica: LogReplica, command: Command) -> None:
    # After a refusal or a change of leader, the caller looks at the state again.
    with contextlib.suppress(RefusedError, UnavailableError):
        await replica.commit_command(command)


async def _enforce_deadlines(replica: LogReplica) -> None:
    while True:
        await replica.changes.wait_until(lambda: replica.raft.is_leader)
        alliance = replica.context.alliance
        now_seconds = replica.log.correct_time(time.time())
        deadline = find_next_deadline(
            replica.state, create_schedule(alliance), alliance.topology.training, now_seconds
        )
        if deadline is None:
            await replica.changes.wait_for_change()
        elif deadline.due_seconds > now_seconds:
            sleep_seconds = min(deadline.due_seconds - now_seconds, _MAX_SLEEP_SECONDS)
            await replica.changes.wait_for_change(sleep_seconds)
        else:
            await _commit_or_skip(replica, _add_round_kind(deadline.command, alliance))


def _add_round_kind(command: Command, alliance: Alliance) -> Command:
    if not isinstance(command, OpenRound) or not applies_version_7_rules(alliance.active_version):
        return command
    # A kind below 1 never recurs after the next one, so those share one stored manifest.
    kind = create_privacy_schedule(alliance).get_round_kind(command.round_number)
    return msgspec.structs.replace(command, round_kind=max(kind, 0))


async def _publish_models(replica: LogReplica, links: AggregatorLinks) -> None:
    while True:
        active = replica.state.active
        certificate = active.find_certificate() if active and replica.raft.is_leader else None
        if certificate is None:
            await replica.changes.wait_for_change()
            continue
        statement = decode_statement(certificate.payload, ModelStatement)
        digests = statement.training_file.chunk_digests + statement.inference_file.chunk_digests
        bucket = Bucket(statement.round_number, "model")
        if await inspect_replicated_chunks(links, bucket, digests) is None:
            await replica.changes.wait_for_change(_REPLICATION_POLL_SECONDS)
        else:
            await _commit_or_skip(replica, PublishModel(statement.round_number))
