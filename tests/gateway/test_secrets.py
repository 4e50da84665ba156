"""What a gateway and its replicas keep or reveal before and after a token check."""

from cerise.cluster.local import LocalCluster
from cerise.protocol import wire
from tests.gateway.support import RawSite, call_api, encode_record
from tests.support.clusters import issue_test_token
from tests.support.secrets import count_exposed_secrets, read_diagnostics


def test_tokens_reach_no_log_metric_or_error(cluster: LocalCluster) -> None:
    token = issue_test_token(cluster, site_index=4242)
    invalid_tokens = [issue_test_token(cluster, lifetime_seconds=-1), token[:-8], f"{token}.x"]
    with RawSite(cluster, token) as site:
        site.exchange_record(encode_record(power_kw=0))
    errors = [call_api(cluster, token, "GET", "/v1/rounds")]
    for invalid_token in invalid_tokens:
        errors.append(call_api(cluster, invalid_token, "GET", "/v1/revocations"))
        with RawSite(cluster, None) as site:
            site.send_frame(wire.SiteFrame.HELLO, invalid_token.encode())
            errors.append((401, site.read_failure()))
    names = [node.name for node in cluster.list_nodes() if node.name.startswith("north-")]
    secrets = [each.split(".")[2].encode() for each in (token, *invalid_tokens)]
    for name in names:
        # The first line of a PEM key is mostly constant.
        secrets.append(cluster.get_node_directory(name).key_path.read_bytes().splitlines()[2])

    text = read_diagnostics(cluster, names) + repr(errors).encode()

    assert {status for status, _ in errors} == {401, 403}
    assert count_exposed_secrets(text, secrets) == 0
    assert count_exposed_secrets(text + token.encode(), secrets) >= 1
