"""A dashboard server for the test module's `cluster`, and a browser."""

import pytest

from tests.dashboard.support import read_url, run_dashboard, start_chromium


@pytest.fixture(scope="module")
def server(cluster):
    with run_dashboard(cluster.path) as process:
        yield process


@pytest.fixture(scope="module")
def url(server):
    return read_url(server)


@pytest.fixture
def browser(request):
    with getattr(request, "param", start_chromium)() as driver:
        yield driver
