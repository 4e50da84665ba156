"""A call that is repeated reports the error that explains its failure."""

from unittest import mock

import pytest

from cerise.errors import UnavailableError
from cerise.protocol.control import ListShifts
from tests.gateway.test_revocation_source import Gateway
from tests.support.event_loop import run_in_loop


@run_in_loop
async def test_later_attempts_do_not_hide_the_leaders_error(tmp_path):
    gateway = Gateway(tmp_path)
    errors = [UnavailableError("rebuilding"), *[UnavailableError("not the leader")] * 9]
    gateway.announce_leader(mock.Mock(call=mock.AsyncMock(side_effect=errors)), 1)

    with (
        mock.patch("cerise.gateway.replicas.CALL_TIMEOUT_SECONDS", 600),
        pytest.raises(UnavailableError, match="answer: rebuilding; then not the leader; retry"),
    ):
        await gateway.services.replicas.call_leader(ListShifts())
