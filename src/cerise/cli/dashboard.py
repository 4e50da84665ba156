"""`cerise dashboard`."""

import asyncio
import contextlib
from pathlib import Path

import click

from cerise.cli.common import cluster_option, format_option, print_result
from cerise.dashboard.server import Dashboard


@click.command("dashboard")
@cluster_option
@click.option("--port", type=click.IntRange(0, 65_535), default=8450, show_default=True)
@format_option
def command(cluster_directory: Path, port: int) -> None:
    """Serve the web dashboard on this machine until interrupted.

    Log in with a token from `cerise token issue --cluster DIRECTORY --role viewer`.
    """

    async def serve() -> None:
        async with Dashboard(cluster_directory, port) as dashboard:
            print_result({"url": dashboard.url}, lambda: f"The dashboard is at {dashboard.url}")
            await asyncio.Future()

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve())
