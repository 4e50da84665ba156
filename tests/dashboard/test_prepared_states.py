"""What the page says about a prepared state. No node runs."""

import pytest

from tests.dashboard.support import start_chromium
from tests.support.clusters import create_cluster

# Describes the alliance after STATEMENT has changed a healthy state, which `previous` still is.
DESCRIBE_SCRIPT = """
const done = arguments[0];
const names = ["health", "loads", "lines"].map((name) => import(`/${name}.js`));
Promise.all(names).then(([health, loads, lines]) => {
  const createLimit = (line, source) => {
    const period = { start_ms: 0, end_ms: 2e8, limit_kw: 1000, reserved_kw: 0, free_kw: 1000 };
    const periods = [{ ...period, closed: false, capped: false }];
    return { line, source, periods, quota_kw_by_operator: {}, confirm_command: "CONFIRM" };
  };
  const createCounts = () => ({
    shed_count: 0,
    answer_counts: { refused: 0, rejected: 0, unknown: 0 },
    reason_counts: { timeout: 0, overloaded: 0 },
  });
  const createRegion = (name, peer_region) => ({
    has_majority: true,
    gateways: [{ gateway_name: `${name}-gateway`, latency_counts: [], ...createCounts() }],
    replicas: [{
      is_leader: true,
      streams: [{ peer_region, reachable: true, round_trip_ms: 30 }],
      rejection_cause: "",
      commit_ms: 2,
    }],
  });
  const createNode = (name, index) =>
    ({ name, index, role: "replica", region_index: 0, is_standby: index === 6, state: "up" });
  const previous = {
    time_ms: 1000,
    prepare_timeout_ms: 150,
    sharing: { beyond_hours: 24 },
    region_names: ["north", "south"],
    recovery_commands: ["RECOVER north", "RECOVER south"],
    line_ends: [["line", "north", "south"]],
    interfaces: [["exports", "north", [{ line: "line", source: "north", weight: 0.5 }]]],
    directions: [["line", "north"], ["exports", "north"], ["line", "south"]].map(
      (names) => createLimit(...names),
    ),
    health: [createRegion("north", 1), createRegion("south", 0)],
    nodes: [...[0, 1, 2].map((x) => createNode(`replica-${x}`, x)), createNode("standby", 6)],
    behind_names: [],
  };
  const state = { ...structuredClone(previous), time_ms: 2000 };
  const [line, exports] = state.directions.map((each) => each.periods[0]);
  const [north, south] = state.health;
  const [gateway] = north.gateways;
  const refuseShifts = (count) => {
    gateway.answer_counts.refused = gateway.reason_counts.timeout = count;
  };
  STATEMENT;
  const labels = loads.listDirections(state).map((each) => loads.describeNextHour(each));
  lines.renderLines(state);
  done({
    banner: health.describeHealth(state, previous)[1],
    regions: [0, 1].map((index) => health.getRegionClass(state, [previous], index)),
    labels: labels.map((each) => `${each.className} ${each.text}`),
    chart: document.querySelector("#lines figure").textContent,
  });
}).catch((error) => done({ error: `${error} ${error.stack}` }));
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture(scope="module")
def describe_state(url):
    def run_script(statement):
        result = browser.execute_async_script(DESCRIBE_SCRIPT.replace("STATEMENT", statement))
        assert "error" not in result
        return result

    with start_chromium() as browser:
        browser.get(url)
        yield run_script


def test_unchanged_state_is_healthy(describe_state):
    page = describe_state("")

    assert page["banner"].startswith("Healthy") and page["regions"] == ["good", "good"]
    assert page["labels"] == ["load 0%", "load 0%"] and "1 MW free" in page["chart"]


@pytest.mark.parametrize(
    ("statement", "label", "caption"),
    [
        ("exports.closed = true; exports.free_kw = 0", "bad interface closed", "exports closed"),
        ("exports.reserved_kw = 1000; exports.free_kw = 0", "bad interface full", "exports full"),
        ("exports.limit_kw = exports.free_kw = 0", "bad interface full", "0 MW free at"),
        ("exports.reserved_kw = 950; exports.free_kw = 50", "warning 0%", "0.1 MW free at"),
        ("state.directions[1].unconfirmed = true", "bad unconfirmed", "Takes no shifts"),
        ("state.directions.splice(1, 1)", "bad no shifts", "interface exports cannot be read"),
        (
            "state.directions[1].periods.push({ ...exports, start_ms: 9e5, closed: true }); "
            "exports.end_ms = 9e5",
            "warning 0%",
            "interface exports closed from 00:15",
        ),
    ],
)
def test_line_is_only_as_free_as_its_interface(describe_state, statement, label, caption):
    page = describe_state(statement)

    assert page["labels"] == [label, "load 0%"]
    assert caption in page["chart"]


def test_only_a_curtailment_awaits_acknowledgements(describe_state):
    cap = "line.reserved_kw = 3000; line.capped = true;"
    curtailment = """
    state.directions[0].periods.push({ ...line, start_ms: 9e5, reserved_kw: 2000, capped: false });
    line.end_ms = 9e5;
    """

    cap_banner, mixed_banner = (describe_state(x)["banner"] for x in (cap, cap + curtailment))

    assert "over a cap" in cap_banner and "acknowledge" not in cap_banner
    assert "holds 2 of 1 MW, from 00:15, until its sites acknowledge" in mixed_banner


@pytest.mark.parametrize(
    ("statement", "expected_text", "expected_classes"),
    [
        ("south.replicas[0].commit_ms = 200", "Outage: south is slow", ["warning", "bad"]),
        ("south.replicas[0].commit_ms = 130", "Outage: the votes of south", ["warning", "bad"]),
        ("south.replicas[0].commit_ms = 80", "decides, but south is slow", ["good", "warning"]),
        (
            "south.replicas[0].commit_ms = 200; refuseShifts(9)",
            "refused 9 of 9 requests, because the votes of south arrive too late",
            ["warning", "bad"],
        ),
        (
            "south.replicas[0].commit_ms = 200; north.replicas[0].streams[0].reachable = false",
            "Outage: south is slow",
            ["warning", "bad"],
        ),
        (
            "south.replicas[0].commit_ms = 80; refuseShifts(9)",
            "Outage: south delays every request from north",
            ["warning", "bad"],
        ),
        (
            "south.replicas = [{ commit_ms: 2 }, { commit_ms: 200 }, { commit_ms: 300 }]",
            "Outage: south is slow: its commits take 200 ms",
            ["warning", "bad"],
        ),
        (
            "north.replicas[0].commit_ms = 200; refuseShifts(1)",
            "refused 1 of 1 requests, because north is slow",
            ["bad", "warning"],
        ),
        (
            "north.replicas[0].streams[0].round_trip_ms = 170",
            "Outage: the votes of south reach north too late",
            ["warning", "good"],
        ),
    ],
)
def test_slow_region_is_blamed(describe_state, statement, expected_text, expected_classes):
    page = describe_state(statement)

    assert expected_text in page["banner"] and "turns every request away" not in page["banner"]
    assert page["regions"] == expected_classes


def test_timeouts_without_a_slow_region_are_an_outage_of_their_source(describe_state):
    page = describe_state("refuseShifts(9)")

    assert "north turns every request away" in page["banner"] and page["regions"][0] == "bad"
    assert "because another region votes too late" in page["banner"]


def test_failure_from_before_the_page_was_opened_is_shown(describe_state):
    page = describe_state("""
    gateway.earlier = { age_ms: 15000, ...createCounts() };
    refuseShifts(1);
    previous.health[0].gateways[0] = gateway;
    """)

    assert "north-gateway refused 1 of 1 requests" in page["banner"]


def test_recovery_is_suggested_only_without_most_replicas(describe_state):
    stop_gateways = "state.health[0] = null; state.nodes[0].state = 'down';"

    assert "RECOVER" not in describe_state(stop_gateways)["banner"]
    banner = describe_state(f"{stop_gateways} state.nodes[1].state = 'unreachable'")["banner"]
    assert "RECOVER north" in banner


def test_banner_has_each_action_once(describe_state):
    banner = describe_state("""
    north.is_standby_leader = true;
    state.nodes[3].action = "STANDBY";
    for (const index of [0, 1]) state.nodes[index].action = `run \\`cerise node resume ${index}\\``;
    state.directions[0].unconfirmed = true;
    """)["banner"]

    assert "On standby: STANDBY." in banner and "and run CONFIRM)" in banner
    assert "On replica-0: run `cerise node resume 0`." in banner and "resume 1" not in banner
