"""A dashboard server for the test module's `cluster`, and a browser."""

import json
import subprocess
import sys

import pytest

from tests.dashboard.support import start_chromium


@pytest.fixture(scope="module")
def server(cluster):
    arguments = ["dashboard", "--cluster", str(cluster.path), "--port", "0", "--format", "json"]
    with subprocess.Popen(
        [sys.executable, "-m", "cerise", *arguments], stdout=subprocess.PIPE
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture(scope="module")
def url(server):
    return json.loads(server.stdout.readline())["url"]


@pytest.fixture
def browser(request):
    with getattr(request, "param", start_chromium)() as driver:
        yield driver
