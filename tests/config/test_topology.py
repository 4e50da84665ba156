import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from cerise.config.changes import check_topology_change
from cerise.config.privacy import PrivacySettings
from cerise.config.topology import Direction, Interface
from cerise.config.topology_file import DEFAULT_TOPOLOGY_PATH, load_topology, parse_topology
from cerise.errors import InputError

SMALLEST = """
[[region]]
name = "north"
[[region]]
name = "south"
[[line]]
name = "north-south"
regions = ["north", "south"]
limit_mw = 400
"""
EXTRA_REGION = """
[[region]]
name = "east"
[[line]]
name = "south-east"
regions = ["south", "east"]
limit_mw = 50
"""


def test_smallest_topology_has_one_issuer_and_no_training() -> None:
    topology = parse_topology(SMALLEST)

    assert topology.list_directions() == [
        Direction("north-south", 0, 1, 400_000, 0),
        Direction("north-south", 1, 0, 400_000, 0),
    ]
    assert [operator.name for operator in topology.operators] == ["default"]
    assert not topology.training.enabled
    assert topology.aggregators == ()


def test_default_topology_is_not_fully_meshed_and_exporters_own_their_directions() -> None:
    topology = load_topology()

    assert (len(topology.regions), len(topology.operators)) == (6, 14)
    assert len(topology.lines) < 15
    assert len({aggregator.region_index for aggregator in topology.aggregators}) == 5
    for direction in topology.list_directions():
        assert topology.operators[direction.owner_index].region_index == direction.source


def test_directions_can_have_their_own_limits_and_owners() -> None:
    limits = 'forward_limit_mw = 1.1\nreverse_limit_mw = 0\nowner = "b"\nreverse_owner = "a"'
    operators = '[[operator]]\nname = "a"\n[[operator]]\nname = "b"\n[training]\nenabled = false'

    line = parse_topology(SMALLEST.replace("limit_mw = 400", limits) + operators).lines[0]

    assert (line.limits_kw, line.owner_indexes) == ((1100, 0), (1, 0))


def test_file_saved_on_windows_with_capitals_gives_the_same_topology(tmp_path: Path) -> None:
    path = tmp_path / "topology.toml"
    text = SMALLEST.replace('name = "north"', 'name = "North"').replace("\n", "\r\n")
    path.write_bytes(text.encode("utf-8-sig"))

    assert load_topology(path) == parse_topology(SMALLEST)


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("400", "-1", "limit_mw=-1 is too low; use at least 0 kW"),
        ("400", "nan", "limit_mw=nan is out of range"),
        ("400", "1e12", "is out of range; use at most 2147483647 kW"),
        ("400", "9" * 400, "line[0].limit_mw"),
        ("400", "0.0004", "is not a whole number of kW"),
        ("400", '"400MW"', "line[0].limit_mw: Expected `float | null`, got `str`"),
        ("limit_mw", "limit", "unknown field `limit`; the fields are name, regions, limit_mw"),
        ("limit_mw", "forward_limit_mw", "a limit is missing; set limit_mw, or both"),
        ('"north", "south"', '"north", "suoth"', "regions='suoth' is unknown; use one of north"),
        ('"north", "south"', '"north", "north"', "names 'north' twice"),
        ('name = "south"', 'name = "NORTH"', "region[1].name='NORTH' repeats region[0]"),
        ('name = "south"', 'name = "007"', "region[1].name='007' would become another number"),
        ('name = "south"', 'name = "../x"', "region[1].name='../x' is invalid"),
        ('name = "south"', 'name = "south"\nreplica_count = 4', "replica_count=4 is invalid"),
        ('name = "south"', 'name = "south"\ngateway_count = 0', "region[1].gateway_count"),
        ('name = "south"', 'name = "south"\ngateway_hosts = ["a b"]', "host='a b' is invalid"),
        ("[[line]]", "[line]", "write [[line]] with double brackets"),
        ("[[line]]", "[[lines]]", "unknown field `lines`; the fields are"),
        ("[[line]]", '[[region]]\nname = "east"\n[[line]]', "region 'east' has no tie-line"),
        ("400", '400\nowner = "nobody"', "owner='nobody' is unknown"),
        ("400", "400\n[reservations]\ndeadline_ms = 100", "lower prepare_timeout_ms"),
        ("400", "400\n[reservations]\ndeadline = 100", "the fields are admission_window_seconds"),
        ("400", "", "invalid TOML"),
        ("\n", "format_version = 2\n", "format_version=2 is not supported"),
    ],
)
def test_invalid_topology_names_the_field_and_the_correction(
    old: str, new: str, expected_message: str
) -> None:
    with pytest.raises(InputError, match=re.escape(expected_message)):
        parse_topology(SMALLEST.replace(old, new, 1))


def test_appended_region_and_line_are_an_allowed_change() -> None:
    changes = check_topology_change(
        parse_topology(SMALLEST), parse_topology(SMALLEST + EXTRA_REGION)
    )

    assert changes == ["add region east", "add line south-east"]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (EXTRA_REGION + SMALLEST, "region[0] must stay 'north'"),
        (SMALLEST.replace("400", "500"), "use `cerise line set-limit`"),
        (SMALLEST.replace('"north", "south"', '"south", "north"'), "add a new line instead"),
        (SMALLEST + "[reservations]\nmax_route_count = 1", "restore max_route_count=3"),
    ],
)
def test_change_that_would_reinterpret_stored_state_is_refused(
    text: str, expected_message: str
) -> None:
    with pytest.raises(InputError, match=re.escape(expected_message)):
        check_topology_change(parse_topology(SMALLEST), parse_topology(text))


def test_retention_can_change() -> None:
    longer = parse_topology(SMALLEST + "[reservations]\nretention_seconds = 3000000")

    changes = check_topology_change(parse_topology(SMALLEST), longer)

    assert changes == ["change [reservations] retention_seconds to 3000000"]


def test_running_training_can_change_its_timeouts_but_not_its_period() -> None:
    text = DEFAULT_TOPOLOGY_PATH.read_text() + "[training]\n"

    changes = check_topology_change(load_topology(), parse_topology(text + "grace_seconds = 3"))

    assert changes == ["change [training] grace_seconds to 3.0"]
    with pytest.raises(InputError, match="restore period_seconds=300"):
        check_topology_change(load_topology(), parse_topology(text + "period_seconds = 200"))


def test_alliance_of_the_first_release_keeps_its_privacy_unit() -> None:
    privacy = PrivacySettings(unit="block", budget_start="backlog")
    current = replace(parse_topology(SMALLEST), privacy=privacy)

    assert parse_topology(SMALLEST, current).privacy == current.privacy
    assert parse_topology(SMALLEST + '\n[privacy]\nunit = "block"', current).privacy == privacy
    assert parse_topology(SMALLEST).privacy == PrivacySettings(unit="site")


@pytest.mark.parametrize("setting", ['unit = "block"', 'budget_start = "backlog"'])
def test_new_alliance_cannot_have_a_retired_privacy_setting(setting: str) -> None:
    with pytest.raises(InputError, match="are retired; remove"):
        parse_topology(f"{SMALLEST}\n[privacy]\n{setting}")


def test_additions_keep_the_default_regions_and_owners() -> None:
    def format_operators(count: int) -> str:
        return "".join(f'[[operator]]\nname = "op{index}"\n' for index in range(count))

    old = parse_topology(SMALLEST + format_operators(10))
    new = parse_topology(SMALLEST + EXTRA_REGION + format_operators(10), old)
    assert check_topology_change(old, new) == ["add region east", "add line south-east"]

    untrained = SMALLEST + "[training]\nenabled = false\n"
    old = parse_topology(untrained + format_operators(1))
    new = parse_topology(untrained + format_operators(2), old)
    assert check_topology_change(old, new) == ["add operator op1"]

    owned = untrained.replace("400", '400\nreverse_owner = "op1"') + format_operators(2)
    assert check_topology_change(new, parse_topology(owned, new)) == [
        "change line north-south: owners from op0 and op0 to op0 and op1"
    ]


@pytest.mark.parametrize(
    ("tables", "expected_ms"),
    [
        ("", (8, 32)),
        ("[reservations]\ndeadline_ms = 500", (20, 80)),
        ("[reservations]\ndeadline_ms = 100\nprepare_timeout_ms = 70", (8, 32)),
        ("[reservations]\ndeadline_ms = 60_000", (250, 1000)),
        ("[reservations]\ndeadline_ms = 500\n[raft]\nelection_timeout_ms = 60", (8, 60)),
        ("[raft]\nheartbeat_ms = 10", (10, 40)),
        ("[raft]\nheartbeat_ms = 5", (5, 32)),
    ],
)
def test_raft_timers_follow_the_deadline_unless_given(
    tables: str, expected_ms: tuple[int, int]
) -> None:
    settings = parse_topology(SMALLEST + tables).raft

    assert (settings.heartbeat_ms, settings.election_timeout_ms) == expected_ms


INTERFACE = """
[[interface]]
name = "imports"
directions = ["north-south from north", "South-East  from east"]
weights = [1, 0.125]
limit_mw = 420.5
"""


def test_interface_is_booked_by_the_region_that_its_directions_share() -> None:
    topology = parse_topology(SMALLEST + EXTRA_REGION + INTERFACE)

    assert topology.interfaces == (Interface("imports", 1, (0, 3), (1000, 125), 420_500),)
    assert topology.list_route_counters((3, 1)) == [(3, 1000), (1, 1000), (253, 125)]
    old = parse_topology(SMALLEST + EXTRA_REGION)
    assert check_topology_change(old, topology) == ["add interface imports"]
    reweighted = parse_topology(SMALLEST + EXTRA_REGION + INTERFACE.replace("0.125", "0.5"))
    with pytest.raises(InputError, match="weights cannot change"):
        check_topology_change(topology, reweighted)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("from east", "from south", "must all leave one region, or all enter one"),
        ("from east", "from north", "does not touch region north"),
        ("South-East  from east", "north-south from north", "a direction twice"),
        ("South-East  from east", "south-east", "LINE from REGION"),
        ("1, 0.125", "1", "one weight for each direction"),
        ("0.125", "0", "use 0.001 to 10"),
        ("0.125", "0.0625", "at most 3 decimals"),
        ("0.125", "nan", "use 0.001 to 10"),
        ("420.5", "-1", "limit_mw=-1"),
        ('"imports"', '"south-east"', "a line has the same name"),
    ],
)
def test_invalid_interface_names_the_correction(old: str, new: str, message: str) -> None:
    with pytest.raises(InputError, match=f"interface '.*{message}"):
        parse_topology(SMALLEST + EXTRA_REGION + INTERFACE.replace(old, new))
