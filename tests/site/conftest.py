"""An alliance of 10 operators with no running process."""

import time
from unittest import mock

import pytest

from cerise.cluster.local import LocalCluster
from tests.site.support import PERIOD_SECONDS
from tests.support.clusters import create_cluster, format_topology


@pytest.fixture(autouse=True)
def wait_for_optimizer(monkeypatch):
    """These tests check optimized plans, so a busy machine must not replace one by a faster one."""
    monkeypatch.setattr("cerise.site.solver_thread._MIN_WAIT_SECONDS", 60)


@pytest.fixture
def idle_cluster(tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    """Round 100 has just begun."""
    settings = f"[training]\nperiod_seconds = {PERIOD_SECONDS}"
    with mock.patch("time.time", return_value=time.time() - 100 * PERIOD_SECONDS - 1):
        return create_cluster(
            tmp_path_factory.mktemp("idle"), format_topology(operator_count=10, settings=settings)
        )
