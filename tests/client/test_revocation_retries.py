"""A failing filter loses no revocation, and closing loses no acknowledgement."""

import asyncio
from unittest import mock

import pytest

from cerise.client.revocations import RevocationHandler
from cerise.protocol.shifts import Shift, create_shift_id
from tests.support.event_loop import run_in_loop

REVOKED = Shift(create_shift_id(), "revoked", "curtailed", source="north")


@pytest.fixture(autouse=True)
def shorten_retry_delay(monkeypatch):
    monkeypatch.setattr("cerise.client.revocations._RETRY_SECONDS", 0.01)


@pytest.mark.parametrize("error_type", [ConnectionError, asyncio.CancelledError])
@run_in_loop
async def test_failing_coroutine_filter_is_called_again(error_type):
    shifts, acknowledge = asyncio.Queue(), mock.AsyncMock(return_value=[REVOKED])
    revocation_filter = mock.AsyncMock(side_effect=[error_type, error_type, True])
    handler = RevocationHandler(shifts.put, acknowledge, revocation_filter)
    handler.handle_revocation(REVOKED)

    assert await asyncio.wait_for(shifts.get(), 3) == REVOKED
    await handler.close(5)


@run_in_loop
async def test_close_waits_for_a_replacement_that_depends_on_another_process():
    is_stopped, acknowledge = asyncio.Event(), mock.AsyncMock(return_value=[REVOKED])
    handler = RevocationHandler(None, acknowledge)
    handler.can_acknowledge = lambda *_: is_stopped.is_set()
    successor = Shift(create_shift_id(), "accepted", source="north")
    handler.confirm_replacement(("north", REVOKED.id), successor)
    asyncio.get_running_loop().call_later(0.1, is_stopped.set)
    await handler.close(10)

    assert is_stopped.is_set()
    acknowledge.assert_awaited_once_with([("north", REVOKED.id)])
