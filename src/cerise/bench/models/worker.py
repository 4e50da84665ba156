"""A process of sites that each hold a connection, and download and verify every model."""

import asyncio
import functools
import time
from pathlib import Path

import msgspec
import uvloop

from cerise.bench.workers import receive_from_parent, send_to_parent
from cerise.concurrency import run_until_first
from cerise.config.alliance import load_alliance
from cerise.runtime.logs import configure_logging
from cerise.runtime.process import raise_file_limit
from cerise.site.follower import ModelFollower
from cerise.site.freshness import Model
from cerise.site.simulator import issue_identities
from cerise.site.view import AllianceView


class Assignment(msgspec.Struct, frozen=True):
    """The sites of one worker: `range(first_number, end_number)`."""

    cluster_directory: str
    first_number: int
    end_number: int


class Query(msgspec.Struct, frozen=True):
    """Asks when each site first held a usable model of at least `version`."""

    version: int


class Progress(msgspec.Struct, frozen=True):
    """The Unix times of the sites that have, and the model bytes that all sites have received."""

    hold_times: list[float]
    downloaded_bytes: int
    verified_count: int


async def _run_sites(assignment: Assignment) -> None:
    directory = Path(assignment.cluster_directory)
    view = AllianceView(load_alliance(directory), keeps_model_file=False)
    numbers = range(assignment.first_number, assignment.end_number)
    installations: list[list[tuple[int, float]]] = [[] for _ in numbers]

    def record_model(index: int, model: Model) -> None:
        if followers[index].guard.select_model().model is model:
            installations[index].append((model.version, time.time()))

    followers = [
        ModelFollower(view, identity.token, on_model=functools.partial(record_model, index))
        for index, identity in enumerate(issue_identities(directory, view.alliance, numbers))
    ]

    async def serve_queries() -> None:
        while True:
            query = await asyncio.to_thread(receive_from_parent, Query)
            first_times = (
                next((moment for version, moment in history if version >= query.version), None)
                for history in installations
            )
            hold_times = [moment for moment in first_times if moment is not None]
            downloaded_bytes = sum(follower.downloaded_bytes for follower in followers)
            send_to_parent(Progress(hold_times, downloaded_bytes, sum(map(len, installations))))

    await run_until_first(serve_queries(), *(follower.run() for follower in followers))


if __name__ == "__main__":
    raise_file_limit()
    configure_logging("sites")
    uvloop.run(_run_sites(receive_from_parent(Assignment)))
