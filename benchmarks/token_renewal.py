"""One operator process, whose sites all renew their tokens at once, each on a new connection."""

import argparse
import asyncio
import contextlib
import os
import secrets
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from cerise.concurrency import map_concurrently
from cerise.errors import UnavailableError
from cerise.identity import renewal
from cerise.identity.inventory import load_tokens
from cerise.runtime.process import raise_file_limit
from cerise.site.operator_link import connect_to_operator
from cerise.site.view import AllianceView
from tests.support.clusters import create_cluster, format_topology, issue_test_token, wait_until

NAME = "operator-op0"
TIMEOUT_SECONDS = 10.0


async def measure_renewals(cluster, site_count, connection_count):
    view, pid = AllianceView(cluster.alliance), cluster.get_pid(NAME)
    bodies, failure_count = [], 0
    for index in range(site_count):
        secret = secrets.token_urlsafe()
        token = issue_test_token(cluster, site_index=index, renewal_secret=secret)
        bodies.append(msgspec.json.encode(renewal.RenewalRequest(token, secret)))

    def get_cpu_seconds():
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    async def renew_token(body):
        nonlocal failure_count
        while True:
            with contextlib.suppress(UnavailableError):
                connection = await connect_to_operator(view, 0, TIMEOUT_SECONDS)
                with contextlib.closing(connection):
                    response = await connection.fetch(
                        renewal.RENEWAL_PATH, {}, renewal.MAX_RENEWAL_BYTES, TIMEOUT_SECONDS, body
                    )
                if response.status == 200 and not response.error:
                    return
            failure_count += 1
            await asyncio.sleep(1)

    cpu_seconds, start_seconds = get_cpu_seconds(), time.monotonic()
    await map_concurrently(renew_token, bodies, connection_count)
    wait_until(lambda: len(load_tokens(cluster.get_node_directory(NAME).path)) == site_count)
    print(
        f"{site_count} renewed and listed in {time.monotonic() - start_seconds:.1f} s, "
        f"{failure_count} failed attempts, {get_cpu_seconds() - cpu_seconds:.1f} s of operator CPU"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=9000)
    parser.add_argument("--connections", type=int, default=2000)
    options = parser.parse_args()
    raise_file_limit()
    topology = format_topology().replace('name = "op0"', 'name = "op0"\nhost = "127.0.0.1"')
    with tempfile.TemporaryDirectory() as path, create_cluster(Path(path), topology) as cluster:
        cluster.start_node(NAME)
        uvloop.run(measure_renewals(cluster, options.sites, options.connections))
