"""Fixtures of the tests that use a ScriptedGrid."""

import pytest


@pytest.fixture(params=[5, 6, 7], ids="version_{}".format)
def cluster_version(request, monkeypatch):
    """Have scripted regions write, and recover under, cluster version 5 and each that nodes run."""
    monkeypatch.setattr("tests.reservations.scripted.FORMAT_VERSION", request.param)
    return request.param
