"""Open bugs in which the page misstates the alliance. Its modules get a prepared state."""

import pytest

from tests.support.clusters import create_cluster
from tests.support.known_bugs import KnownBugError, check_required_behavior

# Returns the banner and the label of north's line, after `statement` has changed a healthy state.
DESCRIBE_SCRIPT = """
const done = arguments[0];
Promise.all([import("/health.js"), import("/loads.js")]).then(([health, loads]) => {
  const createLimit = (line, source) => {
    const period = { start_ms: 0, end_ms: 7.2e6, limit_kw: 1000, reserved_kw: 0, free_kw: 1000 };
    return { line, source, periods: [{ ...period, closed: false, capped: false }] };
  };
  const createRegion = () => ({
    has_majority: true,
    gateways: [],
    replicas: [{ is_leader: true, streams: [], rejection_cause: "", action: "" }],
  });
  const state = {
    region_names: ["north", "south"],
    line_ends: [["line", "north", "south"]],
    interfaces: [["exports", "north", [{ line: "line", source: "north", weight: 1 }]]],
    directions: [["line", "north"], ["exports", "north"], ["line", "south"]].map(
      (names) => createLimit(...names),
    ),
    health: [createRegion(), createRegion()],
    nodes: [],
    behind_names: [],
  };
  const [line, exports] = state.directions.map((each) => each.periods[0]);
  const [north] = state.health;
  STATEMENT;
  const label = loads.describeNextHour(loads.listDirections(state)[0]);
  done([health.describeHealth(state, state)[1], label.className]);
}).catch((error) => done(error.stack));
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the page ignores these fields")
def test_page_describes_a_closed_interface_a_cap_and_a_promoted_standby(url, browser):
    """Also open: it can say "Healthy" beside a slow region, and its commands lack `--cluster`."""

    def describe_state(statement):
        banner, class_name = browser.execute_async_script(
            DESCRIBE_SCRIPT.replace("STATEMENT", statement)
        )
        return banner, class_name

    browser.get(url)
    banner, free_class_name = describe_state("")
    assert banner.startswith("Healthy")

    closed_class_name = describe_state("exports.closed = true; exports.free_kw = 0")[1]
    cap_banner = describe_state("line.reserved_kw = 2000; line.capped = true")[0]
    standby_banner = describe_state(
        "north.is_standby_leader = true; north.replicas[0].action = 'ACTION'"
    )[0]

    is_wrong_by_case = {
        "line in a closed interface is free": closed_class_name == free_class_name,
        "cap awaits acknowledgements": "acknowledge" in cap_banner,
        "standby has no action": "ACTION" not in standby_banner,
    }
    with check_required_behavior():
        assert not any(is_wrong_by_case.values()), is_wrong_by_case
