"""A new token revocation costs a node one operator's entries, however long the whole list is."""

import hashlib
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cerise.config.alliance import (
    REVOCATION_FILE_NAME,
    Revocation,
    RevocationFile,
    encode_revocations,
    load_revocations,
)
from cerise.identity import revocations
from cerise.identity.revocation_index import group_revocations
from cerise.runtime import gossip
from cerise.runtime.context import NodeContext
from cerise.runtime.monitor import NodeMonitor
from tests.support.clusters import create_cluster
from tests.support.event_loop import run_in_loop

ENTRIES = tuple(
    Revocation(operator_index, f"{index:032}", 2**32, bytes(64))
    for operator_index in range(2)
    for index in range(2000)
)


def write_revocations(path, entries):
    content = encode_revocations(group_revocations(entries).values())
    (path / REVOCATION_FILE_NAME).write_bytes(content)
    return content


@pytest.fixture
def context(tmp_path):
    directory = create_cluster(tmp_path).get_node_directory("north-replica-0")
    write_revocations(directory.path, ENTRIES)
    return NodeContext(directory)


async def pull_from_context(context, summary):
    with mock.patch("cerise.runtime.gossip.Listener"):
        service = gossip.GossipService(context, mock.AsyncMock())
    reply = await service._handle_pull(None, msgspec.msgpack.encode(summary))
    return msgspec.msgpack.decode(reply, type=gossip.Update)


@run_in_loop
async def test_pull_of_one_missing_revocation_returns_few_others(context):
    """Case `long_revocation_list_stalls_regions`."""
    summary = gossip.summarize_alliance(gossip.omit_revocation(context.alliance, ENTRIES[-1]))

    update = await pull_from_context(context, summary)

    assert ENTRIES[-1] in update.revocations and len(update.revocations) <= 200


@pytest.mark.parametrize(("known_count", "expected_count"), [(4000, 0), (3999, 4000), (0, 4000)])
@run_in_loop
async def test_pull_without_bucket_digests_returns_all_or_none(
    context, known_count, expected_count
):
    digest = hashlib.sha256(msgspec.msgpack.encode(ENTRIES[:known_count])).digest()

    update = await pull_from_context(context, {"revision": 1, "revocation_digest": digest})

    assert len(set(update.revocations)) == expected_count


@pytest.mark.parametrize(("known_count", "max_count"), [(3999, 200), (2000, 2000)])
@run_in_loop
async def test_publication_omits_what_the_node_has(context, monkeypatch, known_count, max_count):
    alliance, publish = context.alliance, mock.AsyncMock()
    context.alliance = replace(alliance, revoked_tokens=ENTRIES[:known_count])
    reply = await pull_from_context(context, gossip.summarize_alliance(alliance))
    monkeypatch.setattr(gossip, "pull_update", mock.AsyncMock(return_value=reply))
    monkeypatch.setattr(gossip, "publish_update", publish)

    await gossip.publish_difference(alliance, None, None, gossip.Update(b"", ENTRIES, 0.0))

    entries = set(publish.call_args.args[-1].revocations)
    assert entries >= set(ENTRIES[known_count:]) and len(entries) <= max_count


def test_new_entry_verifies_no_other_operator(context):
    with mock.patch.object(revocations, "_has_invalid_signature", return_value=False) as verify:
        merged, _ = revocations.combine_revocations(context.alliance, ENTRIES[1:], ENTRIES[:1])

    assert merged == ENTRIES
    assert {call.args[1].operator_index for call in verify.call_args_list} == {0}


@pytest.mark.parametrize("entries", [(), ENTRIES], ids=["empty", "full"])
def test_file_is_plain_json_and_loads_in_any_layout(tmp_path, entries):
    content = write_revocations(tmp_path, entries)

    assert msgspec.json.decode(content, type=RevocationFile).revocations == entries
    for indent in (-1, 2):
        (tmp_path / REVOCATION_FILE_NAME).write_bytes(msgspec.json.format(content, indent=indent))
        assert load_revocations(tmp_path) == entries


@run_in_loop
async def test_reload_decodes_one_operator_and_runs_only_token_callbacks(context):
    monitor, handle_revision, handle_tokens = NodeMonitor(context), mock.Mock(), mock.Mock()
    await monitor.refresh_files()
    context.on_alliance_change(handle_revision)
    context.on_token_change(handle_tokens)
    first_entry = context.alliance.revoked_tokens[0]
    entries = (*ENTRIES, Revocation(1, "z", 2**32, bytes(64)))
    write_revocations(context.directory.path, entries)

    await monitor.refresh_files()

    assert context.alliance.revoked_tokens == entries
    assert context.alliance.revoked_tokens[0] is first_entry
    assert (handle_revision.call_count, handle_tokens.call_count) == (0, 1)
