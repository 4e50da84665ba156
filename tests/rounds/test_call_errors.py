"""A call that several aggregators fail reports each one's error."""

from unittest import mock

import pytest

from cerise.errors import UnavailableError
from cerise.rounds.chunk_client import upload_chunks
from cerise.rounds.links import AggregatorLinks
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import run_with_idle_clock


@pytest.fixture
def links(tmp_path):
    async def fail_call(slot, _call, _result_type):
        raise UnavailableError("the disk is full" if slot == 1 else "another error")

    alliance = create_cluster(tmp_path, format_topology(operator_count=10, settings="")).alliance
    with mock.patch("cerise.rounds.links.Link"):
        links = AggregatorLinks(alliance, None, lambda node: (node.host, node.port))
    links.call_slot = fail_call
    return links


def test_followers_do_not_hide_the_leaders_error(links):
    with pytest.raises(UnavailableError, match="the disk is full"):
        run_with_idle_clock(links.call_leader(None, None, 0.1))


def test_last_aggregator_does_not_hide_a_full_disk(links):
    bucket = mock.Mock(copy_count=1, round_number=0)

    with pytest.raises(UnavailableError, match="the disk is full"):
        run_with_idle_clock(upload_chunks(links, bucket, [b"chunk"]))
