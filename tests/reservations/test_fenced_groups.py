"""The authority signs no recovery after which two replaced groups could keep deciding."""

import pytest
from msgspec.structs import replace

from cerise.cluster.fencing import list_unfenced_regions
from cerise.config.alliance import Growth, Node, RegionRecovery, Role
from tests.reservations.support import CENTRAL, NORTH, SOUTH, create_alliance

NORTH_NAMES, CENTRAL_NAMES = ([f"{region}-{index}" for index in range(3)] for region in range(2))


def list_regions(history, replaced=(), silent=(), rebuilt=(), replica_count=3, **fields):
    """Decide on a recovery of central. `history` has a region, or its name for a promotion."""
    nodes = [
        Node(f"{region}-{index}", Role.REPLICA, region, index, "", 0, 0, 0, 0, "key")
        for region in (NORTH, CENTRAL, SOUTH)
        for index in range(replica_count)
    ]
    nodes += [replace(x, name=f"{x.region_index}-s", is_standby=True) for x in nodes if not x.index]
    alliance = replace(
        create_alliance(),
        nodes=tuple(replace(node, is_founder=node.name not in replaced) for node in nodes),
        recoveries=tuple(
            RegionRecovery(int(region), epoch, is_promotion=isinstance(region, str))
            for epoch, region in enumerate(history, 1)
        ),
        **fields,
    )
    return list_unfenced_regions(
        alliance, CENTRAL, rebuilt.__contains__, lambda node: node.name not in silent
    )


@pytest.mark.parametrize(
    ("history", "rebuilt", "expected"),
    [
        ([], [], []),
        ([CENTRAL], [], []),
        ([NORTH], [], [NORTH]),
        ([NORTH], [NORTH], []),
        ([NORTH, CENTRAL], [], []),
        ([CENTRAL, NORTH], [], [NORTH]),
        ([NORTH, CENTRAL, SOUTH, NORTH], [], [NORTH, SOUTH]),
        ([NORTH, SOUTH], [NORTH], [SOUTH]),
    ],
)
def test_only_a_recovery_that_the_group_may_not_know_counts(history, rebuilt, expected):
    names = [f"{region}-{index}" for region in range(3) for index in range(3)]

    assert list_regions(history, replaced=names, rebuilt=rebuilt) == expected


@pytest.mark.parametrize("is_own", [False, True])
@pytest.mark.parametrize(
    ("indexes_by_field", "is_fenced"),
    [
        ({}, True),
        ({"replaced": [0]}, True),
        ({"replaced": [0], "relocated_names": [0]}, True),
        ({"replaced": [0, 1]}, False),
        ({"replaced": [0], "relocated_names": [1]}, False),
        ({"silent": [2]}, False),
    ],
)
def test_one_of_the_two_groups_must_be_fenced(is_own, indexes_by_field, is_fenced):
    names, other_names = (CENTRAL_NAMES, NORTH_NAMES) if is_own else (NORTH_NAMES, CENTRAL_NAMES)
    fields = {key: [names[x] for x in indexes] for key, indexes in indexes_by_field.items()}
    fields["silent"] = fields.get("silent", []) + other_names

    assert list_regions([NORTH], **fields) == ([] if is_fenced else [NORTH])


@pytest.mark.parametrize("field", ["replaced", "silent"])
def test_promoted_standby_is_a_group_by_itself(field):
    def is_signed(history, standby_name, other_names):
        fields = {"replaced": other_names, "silent": other_names}
        return not list_regions(history, **fields | {field: [standby_name, *other_names]})

    assert is_signed([CENTRAL, NORTH], "1-s", NORTH_NAMES)
    assert not is_signed([str(CENTRAL), NORTH], "1-s", NORTH_NAMES)
    assert is_signed([str(NORTH)], "0-s", CENTRAL_NAMES)
    assert not is_signed([str(NORTH), NORTH], "0-s", CENTRAL_NAMES)
    assert not is_signed([str(NORTH), CENTRAL, NORTH], "0-s", CENTRAL_NAMES)


def test_majority_from_before_a_growth_counts():
    fields = {"replaced": CENTRAL_NAMES[:2], "silent": NORTH_NAMES, "replica_count": 5}

    assert list_regions([NORTH], **fields) == []
    assert list_regions([NORTH], growths=(Growth(CENTRAL, 3),), **fields) == [NORTH]
