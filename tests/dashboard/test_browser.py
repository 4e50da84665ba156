"""The dashboard in a real browser, against a real cluster."""

import re
import signal
import urllib.error
import urllib.request
from datetime import UTC, datetime, timedelta

import pytest
from selenium.webdriver.common.actions.action_builder import ActionBuilder
from selenium.webdriver.common.actions.pointer_input import PointerInput
from selenium.webdriver.common.by import By

from cerise.client import Client, ShiftRequest
from cerise.identity.tokens import TokenRole
from tests.dashboard.support import (
    find_figure,
    log_in,
    start_chromium,
    start_firefox,
    wait_for_text,
)
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cluster,
    wait_until,
)

SETTINGS = """
[[line]]
name = "spare"
regions = ["central", "south"]
limit_mw = 1000
[training]
enabled = false
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(
        tmp_path_factory.mktemp("cluster"), format_topology(settings=SETTINGS)
    ) as each:
        yield each


@pytest.fixture(scope="module")
def hour(cluster):
    """Book and limit the directions towards the north. Return the hour that times count from."""
    hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)

    def change_line(action, line, source, start_hours, end_hours, *options):
        start, end = ((hour + timedelta(hours=n)).isoformat() for n in (start_hours, end_hours))
        window = ["--from", source, "--start", start, "--end", end, "--reason", "test"]
        run_cerise("line", action, line, "--cluster", cluster.path, *window, *options)

    def book_shift(source, destination, power_mw, start_hours):
        start = hour + timedelta(hours=start_hours)
        fields = {"power_kw": 1000 * power_mw, "start": start, "end": start + timedelta(hours=1)}
        with Client(cluster.path, issue_test_token(cluster)) as client:
            shift = client.request_shift(
                ShiftRequest(source=source, destination=destination, **fields)
            )
        assert shift.status == "accepted"

    change_line("set-limit", "north-central", "central", 4, 5, "--limit", "100MW")
    change_line("set-limit", "central-south", "south", 0, 3, "--limit", "0MW")
    change_line("close", "spare", "south", 5, 6)
    book_shift("central", "north", 300, 2)
    book_shift("central", "north", 95, 4)
    book_shift("south", "central", 580, 30.25)
    return hour


@pytest.mark.parametrize("headers", [{}, {"authorization": "Bearer a.b.c"}])
def test_state_needs_a_valid_token(url, headers):
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(urllib.request.Request(url + "state", headers=headers))


def test_login_refuses_a_site_token_and_logout_hides_the_figures(cluster, url, browser):
    browser.get(url)
    log_in(browser, issue_test_token(cluster))
    wait_for_text(browser, "login-error", "a site token cannot read this")
    assert not browser.find_element(By.TAG_NAME, "main").is_displayed()

    browser.get(f"{url}#token={'a' * 20_000}")
    wait_for_text(browser, "login-error", "This is not a token")

    log_in(browser, issue_test_token(cluster, TokenRole.VIEWER))
    wait_for_text(browser, "summary", "3 of 3")
    browser.find_element(By.ID, "log-out").click()
    browser.refresh()

    wait_until(browser.find_element(By.ID, "token").is_displayed)
    assert not browser.find_element(By.TAG_NAME, "main").is_displayed()


@pytest.mark.parametrize("browser", [start_chromium, start_firefox], indirect=True)
def test_figures_are_exact_and_usable_by_touch_on_a_phone(cluster, url, browser, hour):
    browser.browsing_context.set_viewport(
        context=browser.current_window_handle, viewport={"width": 390, "height": 800}
    )
    browser.get(url)
    log_in(
        browser,
        run_cerise("token", "issue", "--cluster", cluster.path, "--role", "viewer").stdout.strip(),
    )
    wait_for_text(browser, "lines", "95 of 100 MW, 95%")

    def format_period(start_hours, end_hours):
        times = (hour + timedelta(hours=n) for n in (start_hours, end_hours))
        return " to ".join(rf"(\w+ )?{time:%H:%M}" for time in times)

    spare = find_figure(browser, "south → central (spare)")
    wait_until(
        lambda: re.search("580 of 1,000 MW, 58%, " + format_period(30.25, 31.25), spare.text)
    )
    wait_until(lambda: re.search("closed " + format_period(5, 6), spare.text))
    wait_until(
        lambda: "nothing fits" in find_figure(browser, "south → central (central-south)").text
    )
    wait_for_text(browser, "map", "spare")

    chart = spare.find_element(By.CLASS_NAME, "chart")
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", chart)
    share = (hour + timedelta(hours=30.75) - datetime.now(UTC)) / timedelta(hours=48)
    actions = ActionBuilder(browser, mouse=PointerInput("touch", "finger"))
    actions.pointer_action.move_to(chart, round((share - 0.5) * chart.rect["width"]), 0).click()
    actions.perform()
    wait_until(lambda: "420 MW free" in spare.text)

    caption = spare.find_element(By.TAG_NAME, "span")
    browser.execute_script("getSelection().selectAllChildren(arguments[0])", caption)
    status = browser.find_element(By.ID, "status").text
    wait_until(lambda: browser.find_element(By.ID, "status").text != status)
    assert browser.execute_script("return String(getSelection())") == "south → central (spare)"
    assert not browser.execute_script(
        "return [...document.querySelectorAll('html, section')]"
        ".filter(each => each.scrollWidth > each.clientWidth)"
    )
    assert (
        browser.execute_script(
            "return Math.min(...[...document.querySelectorAll('text')]"
            ".map(each => each.getBoundingClientRect().height))"
        )
        >= 11
    )


def test_long_region_names_stay_inside_the_map_on_a_phone(cluster, url, browser):
    browser.browsing_context.set_viewport(
        context=browser.current_window_handle, viewport={"width": 390, "height": 800}
    )
    browser.get(url)
    log_in(browser, issue_test_token(cluster, TokenRole.VIEWER))
    wait_for_text(browser, "map", "north")

    overflows = browser.execute_async_script("""
        const { renderMap } = await import("./map.js");
        const { fetchState } = await import("./main.js");
        const { body } = await fetchState(sessionStorage.getItem("cerise-token"));
        const text = JSON.stringify(body);
        renderMap(JSON.parse(text.replace(/"(north|central|south)"/g, '"upper-bavaria-$1"')), []);
        const { left, right } = document.querySelector("#map svg").getBoundingClientRect();
        const labels = [...document.querySelectorAll("#map circle + text")];
        const boxes = labels.map((each) => each.getBoundingClientRect());
        arguments[0](boxes.map((box) => box.left < left || box.right > right));
    """)

    assert overflows == [False] * 3


def test_page_is_marked_stale_and_tells_gateways_from_replicas(cluster, server, url, browser):
    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")
    wait_for_text(browser, "health", "Healthy")

    server.send_signal(signal.SIGSTOP)
    cluster.kill_node("south-gateway-0")
    wait_for_text(browser, "health", "Out of date")
    server.send_signal(signal.SIGCONT)

    wait_for_text(browser, "health", "south-gateway-0 is down")
    row = "south replica-0 up replica-1 up replica-2 up gateway-0 down"
    wait_until(lambda: row in " ".join(browser.find_element(By.ID, "regions").text.split()))
    cluster.start_node("south-gateway-0")
    wait_for_text(browser, "health", "Healthy")


def test_page_follows_a_booking_and_a_failure_and_loads_nothing_from_outside(cluster, url, browser):
    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")
    wait_for_text(browser, "lines", "0 of 400 MW")
    assert browser.current_url == url

    shift = [
        "--from",
        "north",
        "--to",
        "south",
        "--power",
        "300MW",
        "--start",
        "+10m",
        "--duration",
        "15m",
    ]
    run_cerise("shift", "request", "--cluster", cluster.path, *shift)
    wait_for_text(browser, "lines", "300 of 400 MW, 75%")
    wait_for_text(browser, "map", "75%")
    cluster.kill_node(cluster.wait_for_leader(0))
    wait_for_text(browser, "regions", "down")
    cluster.start()

    loaded = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)"
    )
    assert loaded
    assert all(name.startswith(url) for name in loaded)
    assert browser.get_log("browser") == []
