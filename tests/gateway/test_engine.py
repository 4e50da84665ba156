"""A real gateway's steady state needs no Python."""

import re

from cerise.protocol.codes import Status
from cerise.protocol.wire import SiteFrame
from tests.gateway.support import RawSite, allocate_start, encode_record
from tests.support.clusters import issue_test_token


def count_python_calls(cluster):
    """Return how often the step or an ANSWERS frame has needed Python."""
    text = cluster.fetch_admin_page("north-gateway-0", "/metrics")
    pattern = rb'^cerise_loop_python_calls_total{cause="(?:step|frame_49)"} (\S+)'
    return sum(map(float, re.findall(pattern, text, re.MULTILINE)))


def test_requests_and_probes_stay_in_the_engine(cluster):
    start_interval = int(allocate_start().timestamp()) // 300
    # Python handles this malformed frame, which shows that the count works.
    with RawSite(cluster, issue_test_token(cluster)) as site:
        site.send_frame(SiteFrame.HELLO, b"")
        site.read_failure()
    with RawSite(cluster, issue_test_token(cluster)) as site:
        initial_count = count_python_calls(cluster)

        for tag in range(20):
            record = encode_record(tag=tag, power_kw=1, start_interval=start_interval)
            assert site.exchange_record(record).status == Status.ACCEPTED
            for kind in (SiteFrame.PING, SiteFrame.CAPACITY):
                site.send_frame(kind, b"")
                assert site.read_frame() == (kind, b"")

        assert count_python_calls(cluster) == initial_count > 0
