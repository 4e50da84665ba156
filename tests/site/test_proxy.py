"""Event streams through a real nginx that terminates TLS with its default buffering."""

import asyncio
import contextlib
import http.client
import json
import shutil
import socket
import ssl
import subprocess
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest

from cerise.client import Client, LimitChange, ShiftRequest
from cerise.gateway.http.revocations import RevocationEndpoints
from cerise.identity.principal import TokenRole
from tests.site.test_api import format_hour, run_site
from tests.support.clusters import issue_test_token, wait_until
from tests.support.event_loop import run_in_loop

NGINX_PATH = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")
CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi;
    scgi_temp_path scgi;
    server {{
        listen 127.0.0.1:{port} ssl;
        ssl_certificate proxy.pem;
        ssl_certificate_key proxy.key;
        location / {{ proxy_pass {url}; proxy_ssl_protocols TLSv1.3; }}
    }}
}}
"""
needs_nginx = pytest.mark.skipif(NGINX_PATH is None, reason="nginx is not installed")


@contextlib.contextmanager
def open_proxied_stream(directory, url, target, token):
    """Start nginx in front of `url`, and yield its response to a GET of `target`."""
    command = (
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=proxy -out proxy.pem -keyout proxy.key"
    )
    options = ["-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(command.split() + options, cwd=directory, check=True, capture_output=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (directory / "nginx.conf").write_text(CONFIGURATION.format(port=port, url=url))
    context = ssl.create_default_context(cafile=directory / "proxy.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=context)
    arguments = [NGINX_PATH, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]
    with subprocess.Popen(arguments) as process, contextlib.closing(connection):
        try:
            wait_until((directory / "nginx.pid").exists)
            connection.request("GET", target, None, {"authorization": f"Bearer {token}"})
            yield connection.getresponse()
        finally:
            process.kill()


@needs_nginx
def test_revocation_passes_nginx(cluster, tmp_path):
    token, gateway = issue_test_token(cluster), cluster.alliance.get_node("north-gateway-0")
    start = datetime.now(UTC) + timedelta(hours=1)
    window = {"start": start, "end": start + timedelta(minutes=5)}
    with Client(cluster.alliance, token, timeout_seconds=30) as client:
        shift = client.request_shift(
            ShiftRequest(source="north", destination="central", power_kw=5, **window)
        )
    url = f"https://{gateway.host}:{gateway.http_port}"

    with open_proxied_stream(tmp_path, url, "/v1/revocations/stream", token) as stream:
        control_token = issue_test_token(cluster, TokenRole.CONTROL)
        with Client(cluster.alliance, control_token, timeout_seconds=30) as client:
            client.change_line("north-central", "north", LimitChange(limit_kw=0, curtail=True))
        event = json.loads(next(line for line in stream if line.startswith(b"data: "))[6:])

    assert (event["id"], event["status"]) == (shift.id, "revoked")


@needs_nginx
def test_new_plan_passes_nginx(cluster, tmp_path):
    job = {"name": "van", "energy_kwh": 9, "max_power_kw": 9}
    job |= {"release": format_hour(5), "deadline": format_hour(12)}
    with run_site(cluster, "--kind", "charging_depot") as call_api:
        url, token = (
            (cluster.path.with_name("site") / name).read_text().strip()
            for name in ("api.url", "api.token")
        )
        with open_proxied_stream(tmp_path, url, "/v1/events", token) as stream:
            call_api("/v1/jobs", {"jobs": [job]})
            plan = next(json.loads(line[5:]) for line in stream if b'"van"' in line)

    assert plan["missed_kwh"] == {}


@run_in_loop
async def test_revocation_stream_starts_before_its_first_wait():
    stream = RevocationEndpoints(mock.Mock())._generate_events(
        mock.Mock(operator_index=0, site_index=0, role=TokenRole.SITE)
    )
    with mock.patch("cerise.gateway.http.revocations._KEEPALIVE_SECONDS", 3600):
        assert await asyncio.wait_for(anext(stream), 30) == b":\n\n"
