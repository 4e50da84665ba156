"""What the page shows while every node runs, and requests fail nevertheless."""

import contextlib
import itertools
import os
import re
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from unittest import mock

import pytest
from selenium.webdriver.common.by import By

from cerise.bench.faults.hooks import STARTUP_DIRECTORY, Switch, map_switches
from cerise.client import Client
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.tokens import TokenRole
from tests.dashboard.support import get_text, open_page, wait_for_text
from tests.gateway.support import call_api
from tests.gateway.test_http import create_body
from tests.support.clusters import create_cluster, format_topology, issue_test_token, wait_until

NORTH, CENTRAL = 0, 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = "[reservations]\nprepare_timeout_ms = 1500\ndeadline_ms = 2000\n"
    topology = format_topology(settings=f"{settings}[training]\nenabled = false")
    path = create_cluster(tmp_path_factory.mktemp("cluster"), topology).path
    with (
        mock.patch.dict(os.environ, PYTHONPATH=str(STARTUP_DIRECTORY)),
        LocalCluster(path, may_fork=False) as running,
    ):
        running.start()
        yield running


@pytest.fixture
def page(cluster, url, browser):
    open_page(browser, cluster, url)
    wait_for_text(browser, "health", "Healthy")
    return browser


def get_map_class(page, region_name):
    path = f"//*[@id='map']//*[*[name()='circle'] and *[name()='text']='{region_name}']"
    return page.find_element(By.XPATH, path).get_attribute("class")


@contextlib.contextmanager
def repeat_in_background(function):
    stop_event = Event()

    def repeat():
        while not stop_event.is_set():
            function()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def send_batch(cluster, token, request_count, **fields):
    """Return the reason of each response."""
    body = {"shifts": [create_body(power_kw=1, **fields) for _ in range(request_count)]}
    results = call_api(cluster, token, "POST", "/v1/shift-batches", body)[1]["shifts"]
    return [each.get("reason") for each in results]


@contextlib.contextmanager
def delay_writes(cluster, region_index, delay_seconds):
    nodes = cluster.alliance.list_nodes(Role.REPLICA, region_index)
    switches = [map_switches(cluster.get_node_directory(node.name).path) for node in nodes]
    for each in switches:
        each[Switch.WRITE_DELAY_SECONDS] = delay_seconds
    try:
        yield
    finally:
        for each in switches:
            each[Switch.WRITE_DELAY_SECONDS] = 0.0


def cause_overload(cluster, token):
    """Send more requests at once than the gateway admits, until it rejects some."""
    with ThreadPoolExecutor(24) as executor, delay_writes(cluster, NORTH, 0.2):

        def is_any_rejected():
            batches = list(executor.map(lambda _: send_batch(cluster, token, 1000), range(24)))
            return any("overloaded" in reasons for reasons in batches)

        wait_until(is_any_rejected)


def test_short_overload_stays_in_the_banner_and_on_the_map(cluster, page):
    cause_overload(cluster, issue_test_token(cluster))
    text = "north-gateway-0 rejects some requests as overload"
    wait_for_text(page, "health", text)

    # No request follows, so at least two refreshes count no further rejection.
    statuses = set()
    wait_until(lambda: statuses.add(get_text(page, "status")) or len(statuses) > 3)

    assert text in get_text(page, "health")
    assert get_map_class(page, "north") != "good"
    wait_for_text(page, "health", "Healthy")


def test_outage_with_few_requests_does_not_flicker(page):
    """Every third refresh has a timeout, so the held states have alternately four and five."""
    script = """
    const done = arguments[0];
    Promise.all([import("/main.js"), import("/responses.js")]).then(async ([main, responses]) => {
      let state = (await main.fetchState(sessionStorage.getItem("cerise-token"))).body;
      let earlierStates = [state];
      done([...Array(90).keys()].map((step) => {
        state = structuredClone(state);
        state.time_ms += 1100;
        const [gateway] = state.health[0].gateways;
        if (step < 60 && step % 3 === 0) {
          gateway.answer_counts.refused += 1;
          gateway.reason_counts.timeout = (gateway.reason_counts.timeout ?? 0) + 1;
        }
        const { isOutage } = responses.assessResponses([...earlierStates, state], 0);
        earlierStates = responses.retainStates(earlierStates, state);
        return isOutage;
      }));
    });
    """

    outages = page.execute_async_script(script)

    assert [is_outage for is_outage, _ in itertools.groupby(outages)] == [False, True, False]


def test_shedding_gateway_has_a_rejection_rate(cluster, page):
    token = issue_test_token(cluster)

    with repeat_in_background(lambda: cause_overload(cluster, token)):
        wait_until(lambda: re.search("Rejected a second [1-9]", get_text(page, "summary")))


def test_slow_transit_region_is_blamed_for_the_timeouts_of_its_source(cluster, page):
    token, reasons = issue_test_token(cluster), []

    with (
        delay_writes(cluster, CENTRAL, 1.2),
        repeat_in_background(lambda: reasons.extend(send_batch(cluster, token, 10, start="+5h"))),
    ):
        wait_for_text(page, "health", "requests, because the votes of central arrive too late")
        wait_for_text(page, "health", "central delays every request from north")

        wait_until(lambda: get_map_class(page, "central") == "bad")
        wait_until(lambda: get_map_class(page, "north") == "warning")
    assert "timeout" in reasons


def test_slow_region_shows_without_any_request(cluster, page):
    with delay_writes(cluster, CENTRAL, 1.2):
        wait_for_text(page, "health", "central is slow")

    wait_for_text(page, "health", "Healthy")


def test_gateway_reports_the_counts_from_before_its_first_reader(cluster):
    with Client(cluster.path, issue_test_token(cluster, TokenRole.VIEWER)) as client:
        send_batch(cluster, issue_test_token(cluster), 3, start="+100h")
        health = client.get_health("north")

    assert health.response_counts["rejected"] > health.earlier.response_counts["rejected"]
