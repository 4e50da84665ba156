"""The banner and the captions say what applies when. Each test changes its own line direction."""

from datetime import UTC, datetime, timedelta

import pytest
from selenium.webdriver.common.by import By

from cerise.client import Client, ShiftRequest
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.identity.tokens import TokenRole
from tests.dashboard.support import find_figure, get_text, set_min_free_disk, wait_for_text
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cluster,
    wait_until,
)

SETTINGS = """
[[line]]
name = "reverse"
regions = ["south", "central"]
limit_mw = 1
[[interface]]
name = "imports"
directions = ["north-central from north", "central-south from south"]
weights = [0.5, 1]
limit_mw = 5000
[sharing]
operator_percent = 50
[training]
enabled = false
"""
# Renders one panel from the live state with `changes`, for states that need hours or a faulty node.
RENDER_SCRIPT = """
const [moduleName, functionName, changes, elementId, done] = arguments;
const headers = { authorization: `Bearer ${sessionStorage.getItem("cerise-token")}` };
Promise.all([import(`/${moduleName}.js`), fetch("state", { headers }).then((each) => each.json())])
  .then(([module, state]) => {
    const result = module[functionName]({ ...state, ...changes }, state);
    done(elementId ? document.getElementById(elementId).textContent : result);
  });
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = format_topology(limit_mw=800, settings=SETTINGS)
    with run_cluster(tmp_path_factory.mktemp("cluster"), topology) as each:
        yield each


@pytest.fixture
def page(cluster, url, browser):
    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")
    wait_for_text(browser, "health", "Healthy")
    return browser


def compute_hour(hour_count):
    return datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(
        hours=hour_count
    )


def change_line(cluster, action, line, source, *options):
    arguments = ["--cluster", cluster.path, "--from", source, "--reason", "test", *options]
    run_cerise("line", action, line, *arguments)


def book_shift(cluster, source, destination, power_mw, start):
    request = ShiftRequest(
        source=source,
        destination=destination,
        power_kw=1000 * power_mw,
        start=start,
        end=start + timedelta(hours=1),
    )
    with Client(cluster.path, issue_test_token(cluster)) as client:
        assert client.request_shift(request).status == "accepted"


def wait_for_figure(page, title, *texts):
    """Return the text of the figure once it contains each of `texts`."""
    figure = find_figure(page, title)
    wait_until(lambda: all(text in figure.text for text in texts))
    return figure.text


def enter_time(page, time):
    page.execute_script(
        "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))",
        page.find_element(By.ID, "date-time"),
        f"{time:%Y-%m-%dT%H:%M}",
    )


def get_map_label(page, title):
    path = f"//*[@id='map']//*[*[name()='title']='{title}']/*[name()='text']"
    return page.find_element(By.XPATH, path)


def test_later_limit_of_zero_is_listed_beside_the_bookings(cluster, page):
    start = compute_hour(40)
    book_shift(cluster, "north", "central", 200, compute_hour(30))
    window = ["--start", start.isoformat(), "--duration", "1h"]
    change_line(cluster, "set-limit", "north-central", "north", "--limit", "0MW", *window)

    text = wait_for_figure(page, "north → central", f"limit 0 MW {start:%a %H:%M} to ")

    assert "200 of 800 MW, 25%" in text and "0 of 0" not in text


def test_exceeded_cap_is_not_shown_as_a_curtailment(cluster, page):
    start = compute_hour(44)
    book_shift(cluster, "north", "central", 300, start)
    cap = ["--on-excess", "cap", "--start", start.isoformat(), "--duration", "1h", "--limit"]

    change_line(cluster, "set-limit", "north-central", "north", *cap, "50MW")

    wait_for_figure(page, "north → central", "300 of 50 MW, over its cap")
    change_line(cluster, "set-limit", "north-central", "north", *cap, "800MW")


def test_interface_has_a_chart_with_its_weights(page):
    text = wait_for_figure(page, "imports (interface into central)", "of 5,000 MW")

    assert "0.5 \N{MULTIPLICATION SIGN} north-central + central-south" in text


def test_lower_limit_is_in_the_caption_with_its_time(cluster, page):
    start = compute_hour(25)
    options = ["--limit", "100MW", "--start", start.isoformat()]
    change_line(cluster, "set-limit", "central-south", "south", *options)

    caption = f"0 of 100 MW, 0%, from {start:%a %H:%M}"
    wait_for_figure(page, "south → central (central-south)", caption, "limit 800 MW now to ")


def test_closed_line_has_one_closing_time(cluster, page):
    start = compute_hour(26)
    book_shift(cluster, "central", "south", 1, start)
    for line in ("central-south", "reverse"):
        change_line(cluster, "close", line, "central")

    for line in ("central-south", "reverse"):
        text = wait_for_figure(page, f"central → south ({line})", "closed from now")
        assert text.count("closed") == 1
    assert f"%, {start:%a %H:%M} to " in page.find_element(By.ID, "lines").text


def test_bookable_power_follows_the_routes(cluster, page):
    def read_row():
        return page.find_element(By.XPATH, "//*[@id='bookable']//tr[td[1]='south ']").text.split()

    wait_until(lambda: read_row()[1:3] == ["800", "800"])
    book_shift(cluster, "south", "central", 333, datetime.now(UTC) + timedelta(minutes=20))

    wait_until(lambda: read_row()[1:3] == ["460", "460"])


def test_parallel_lines_in_opposite_order_are_apart(page):
    script = "return [...document.querySelectorAll('#map polygon')].map(e => e.outerHTML)"

    assert len(set(page.execute_script(script))) == 6


def test_next_hour_has_the_intervals_of_line_list(page):
    script = """
    const [startIndex, done] = arguments;
    const createPeriod = (start, end, reserved_kw) =>
      ({ start_ms: start * 300000, end_ms: end * 300000, reserved_kw, limit_kw: 8, closed: false });
    const periods = [createPeriod(0, startIndex, 0), createPeriod(startIndex, 577, 8)];
    import("/loads.js").then((loads) => done(loads.describeNextHour({ line: { periods } }).text));
    """

    assert [page.execute_async_script(script, index) for index in (11, 12)] == ["100%", "0%"]


def test_time_field_selects_a_time_tomorrow_with_its_share(page):
    start = compute_hour(28)
    figure = find_figure(page, "central → north")
    assert "share" not in figure.text

    enter_time(page, start)

    assert f"800 MW free at {start:%a %H:%M}; an operator's share is 400 MW" in figure.text
    assert f"{compute_hour(24):%a} " in figure.find_element(By.CLASS_NAME, "ticks").text


def test_time_outside_the_horizon_gets_a_message_instead_of_figures(page):
    for hour_count in (-1, 50):
        enter_time(page, compute_hour(hour_count))
        assert "MW free" not in get_text(page, "lines")
        assert get_text(page, "time-error").startswith("Choose a time from ")

        enter_time(page, compute_hour(47))
        assert f"MW free at {compute_hour(47):%a %H:%M}" in get_text(page, "lines")
        assert not get_text(page, "time-error")


def test_every_node_is_listed_with_its_version(cluster, page):
    names = " ".join(node.name for node in cluster.alliance.nodes)

    wait_until(lambda: f"{MAX_CLUSTER_VERSION} {names}" in get_text(page, "versions"))


def test_link_logs_in_a_tab_that_shows_the_login_form(cluster, url, browser):
    browser.get(url)
    wait_until(browser.find_element(By.ID, "token").is_displayed)

    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")

    wait_for_text(browser, "summary", "3 of 3")
    assert browser.current_url == url


def test_failed_request_and_slow_answers_are_described_in_words(page):
    script = """
    const state = { latency_bounds_seconds: [0.1, 0.2] };
    import("/service.js").then((each) => arguments[0](each.formatResponseTime(Infinity, state)));
    """
    assert page.execute_async_script(script) == "> 200 ms"

    page.execute_cdp_cmd("Network.enable", {})
    page.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/state"]})

    wait_for_text(page, "health", "Out of date")
    assert "server does not answer" in page.find_element(By.ID, "health").text


def test_rounds_name_refused_and_faulty_operators(page):
    summary = {
        "round_number": 7,
        "phase": "aborted",
        "opened_ms": 1000,
        "sealed_ms": 2000,
        "contributor_indexes": [0],
        "refusals": {"1": "stale epoch"},
        "faulty_operator_index": 0,
    }
    changes = {
        "operator_names": ["alder", "birch", "cedar"],
        "trainer_indexes": [0, 1, 2],
        "rounds": {"rounds": [summary], "last_learned_ms": 86_400_000, "last_learned_round": 5},
    }

    text = page.execute_async_script(
        RENDER_SCRIPT, "training", "renderTraining", changes, "rounds-panel"
    )

    assert "alder is the likely cause" in text and "Refused birch: stale epoch." in text
    assert "Missing: cedar." in text and "Last learned: 1970-01-02 00:00 UTC (round 5)" in text


def test_round_without_any_contribution_blames_no_operator(page):
    summary = {"phase": "aborted", "opened_ms": 1000, "finished_ms": 2000}
    changes = {
        "trainer_indexes": [0],
        "rounds": {"rounds": [summary | {"contributor_indexes": [], "refusals": {}}]},
    }

    text = page.execute_async_script(RENDER_SCRIPT, "training", "renderTraining", changes, "rounds")

    assert "No contribution arrived." in text and "op0" not in text


def test_nodes_that_are_behind_are_named_without_a_fault(page):
    changes = {"behind_names": ["north-replica-1", "south-gateway-0"]}

    class_name, text = page.execute_async_script(
        RENDER_SCRIPT, "health", "describeHealth", changes, None
    )
    table = page.execute_async_script(RENDER_SCRIPT, "service", "renderService", changes, "regions")

    assert class_name == "good"
    assert text.endswith("Behind in the upgrade: north-replica-1, south-gateway-0.")
    assert table.count("(behind)") == 2


def describe_changed_health(page, statement):
    """Return the banner after `statement` has changed north's `gateway` or `leader`."""
    script = f"""
    const done = arguments[0];
    Promise.all([import("/main.js"), import("/health.js")]).then(async ([main, health]) => {{
      const previous = (await main.fetchState(sessionStorage.getItem("cerise-token"))).body;
      const state = structuredClone(previous);
      const [gateway] = state.health[0].gateways;
      const leader = state.health[0].replicas.find((each) => each.is_leader);
      {statement};
      done(health.describeHealth(state, previous)[1]);
    }});
    """
    return page.execute_async_script(script)


def test_banner_names_overload_wrong_clocks_and_a_rebuild(page):
    outage = "Outage: north rejects requests, because"
    add_action, action = "state.nodes[0].action = 'run X'", "On north-replica-0: run X."
    for statement, expected_text in {
        "leader.rejection_cause = 'overloaded'": f"{outage} its leader is overloaded",
        "leader.rejection_cause = 'clock'": f"{outage} its clocks disagree",
        "leader.rejection_cause = 'rebuilding'": f"{outage} it is rebuilding",
        f"leader.is_leader = false; {add_action}": f"north has no leader. {action}",
        f"leader.rejection_cause = 'clock'; {add_action}": f"clocks disagree. {action}",
        "gateway.reason_counts.overloaded++": "north-gateway-0 rejects some requests as overload",
        "gateway.answer_counts.unknown += 1": "north-gateway-0 gets no decision in time",
    }.items():
        assert expected_text in describe_changed_health(page, statement)


def test_banner_names_a_promotion_and_the_missing_redundancy(cluster, page):
    add_standby = """state.nodes.push(
      { name: "standby", role: "replica", region_index: 0, index: 6, is_standby: true, state: "up" }
    );"""
    for statement, expected_text in {
        "": "Healthy",
        "state.health[0].has_majority = false": "are lost, run `cerise region recover north "
        f"--cluster {cluster.path}`)",
        "state.health[0].is_standby_leader = true": "Degraded: every region decides, but north "
        "runs without redundancy until all its replicas have caught up; standby is leading alone.",
    }.items():
        assert expected_text in describe_changed_health(page, add_standby + statement)


def test_banner_is_not_healthy_while_lines_are_unknown(page):
    arguments = ("health", "describeHealth", {"directions": []}, None)

    assert (
        "lines from north cannot be read" in page.execute_async_script(RENDER_SCRIPT, *arguments)[1]
    )


def test_tabs_of_one_token_share_a_refresh(cluster, page):
    script = """
    const fetchTime = async () => {
      const { fetchState } = await import("/main.js");
      return (await fetchState(sessionStorage.getItem("cerise-token"))).body.time_ms;
    };
    Promise.all(Array.from({ length: 5 }, fetchTime)).then(arguments[0]);
    """
    cluster.pause_node("south-gateway-0")
    try:
        wait_for_text(page, "health", "south has no gateway that answers")
        times_ms = page.execute_async_script(script)
    finally:
        cluster.resume_node("south-gateway-0")

    # One refresh may end between two of the requests.
    assert len(set(times_ms)) <= 2


def test_region_without_free_disk_is_an_outage(cluster, page):
    names = [f"south-replica-{index}" for index in range(3)]

    set_min_free_disk(cluster, names, 2**40)
    try:
        wait_for_text(page, "health", "Outage: south rejects requests, because its leader's disk")
        wait_for_text(page, "summary", "2 of 3")
        wait_for_figure(page, "south → central (reverse)", "Takes no shifts: south rejects")
        wait_for_figure(page, "central → south (reverse)", "Takes no shifts")
    finally:
        set_min_free_disk(cluster, names, 0)
    wait_for_text(page, "health", "Healthy")


@pytest.fixture
def north_replica_names(cluster):
    """Restore the replicas and the limit towards the north after the test."""
    names = [f"north-replica-{index}" for index in range(3)]
    yield names
    cluster.start()
    change_line(cluster, "set-limit", "north-central", "central", "--limit", "800MW")


def test_line_over_its_limit_and_lines_into_a_dead_region(cluster, page, north_replica_names):
    start = compute_hour(2)
    book_shift(cluster, "central", "north", 600, start)
    window = ["--start", start.isoformat(), "--duration", "1h", "--curtail"]
    change_line(cluster, "set-limit", "north-central", "central", "--limit", "100MW", *window)

    banner = "Over the limit: central → north (north-central) holds 600 of 100 MW"
    wait_for_text(page, "health", banner)

    cluster.kill_node(*north_replica_names)

    text = wait_for_figure(page, "central → north", "Takes no shifts: north is unreachable")
    assert "free" not in text
    assert get_map_label(page, "north-central: central to north").text == "no shifts"
