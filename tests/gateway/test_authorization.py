"""The filters that a client can put in a call, beyond those that the Python client offers."""

import pytest
from msgspec.structs import replace

from cerise.config.topology_file import parse_topology
from cerise.errors import AuthorizationError
from cerise.gateway.authorization import restrict_filter
from cerise.identity.principal import Principal, TokenRole
from cerise.protocol.control import ShiftFilter
from tests.support.clusters import format_topology

TOPOLOGY = parse_topology(format_topology())
OWN_SITE_KEY = 1 << 24 | 7


def create_principal(role: TokenRole) -> Principal:
    return Principal(
        role=role,
        operator_index=1,
        site_index=7,
        region_index=0,
        subject="",
        cluster_id="",
        expiry_seconds=0,
        token_id="",
    )


@pytest.mark.parametrize(
    ("role", "requested"),
    [
        (TokenRole.SITE, ShiftFilter(site_key=OWN_SITE_KEY + 1)),
        (TokenRole.SITE, ShiftFilter(operator_index=0)),
        (TokenRole.OPERATOR, ShiftFilter(operator_index=0)),
        (TokenRole.OPERATOR, ShiftFilter(site_key=7)),
        (TokenRole.OPERATOR, ShiftFilter(site_key=-1)),
        (TokenRole.CONTROL, ShiftFilter()),
        (TokenRole.CONTROL, ShiftFilter(direction=0)),
        (TokenRole.VIEWER, ShiftFilter(operator_index=1)),
    ],
)
def test_filter_for_foreign_shifts_is_refused(role: TokenRole, requested: ShiftFilter) -> None:
    with pytest.raises(AuthorizationError):
        restrict_filter(create_principal(role), TOPOLOGY, requested)


@pytest.mark.parametrize(
    ("role", "expected"),
    [
        (TokenRole.SITE, ShiftFilter(operator_index=1, site_key=OWN_SITE_KEY, direction=1)),
        (TokenRole.OPERATOR, ShiftFilter(operator_index=1, direction=1)),
        (TokenRole.CONTROL, ShiftFilter(direction=1)),
    ],
)
def test_filter_on_an_owned_line_is_narrowed_by_role(
    role: TokenRole, expected: ShiftFilter
) -> None:
    requested = ShiftFilter(direction=1, caller_index=0)

    actual = restrict_filter(create_principal(role), TOPOLOGY, requested)

    assert actual == replace(expected, caller_index=1)
