"""Use of the round client from blocking code."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from cerise.concurrency import Result
from cerise.config.alliance import load_alliance
from cerise.identity.tls import create_admin_context
from cerise.rounds.client import RoundClient


def call_aggregators(
    cluster_directory: Path,
    operation: Callable[[RoundClient], Awaitable[Result]],
    timeout_seconds: float = 10.0,
) -> Result:
    """Run `operation` with a client that uses the certificate in `cluster_directory`."""
    alliance = load_alliance(cluster_directory)
    tls_context = create_admin_context(alliance, cluster_directory)

    async def run_operation() -> Result:
        client = RoundClient(alliance, tls_context, timeout_seconds=timeout_seconds)
        try:
            return await operation(client)
        finally:
            client.close()

    return asyncio.run(run_operation())
