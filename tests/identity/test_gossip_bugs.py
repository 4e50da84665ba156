"""Open bugs of the leases that depend on the exchange of token revocations."""

import asyncio

import pytest

from cerise.concurrency import cancel_tasks
from cerise.errors import UnavailableError
from cerise.runtime import gossip, lease
from cerise.runtime.context import NodeContext
from tests.identity.test_leases import STANDBY, promote_standby, run_pending_steps
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import run_in_loop
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no replica pulls from a standby")
@run_in_loop
async def test_restarted_replica_gets_its_lease_from_a_promoted_peer(tmp_path, monkeypatch):
    """Case `promoted_peer_grants_no_lease`, with the cause of `test_promoted_peer_bug.py`."""
    monkeypatch.setattr(lease, "_RETRY_SECONDS", 0)
    cluster = create_cluster(tmp_path, format_topology(["north", "south"], standby_region="south"))
    context = NodeContext(cluster.get_node_directory("south-replica-0"))
    context.adopt_alliance(promote_standby(context.alliance))

    async def pull_revocations(node):
        if node.name == STANDBY:
            return gossip.Update(None, (), 0.0, has_lease=True, is_sole_voter=True)
        if node.name.startswith("south"):
            return gossip.Update(None, (), 0.0, has_lease=False)
        raise UnavailableError("connection refused")

    task = asyncio.create_task(lease.create_lease(context, pull_revocations).run())
    await run_pending_steps()
    assert not task.done()
    await cancel_tasks([task])

    with check_required_behavior():
        assert context.has_lease
