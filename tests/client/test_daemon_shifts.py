"""Only the site daemon acknowledges the shifts that it has marked."""

import asyncio
from unittest import mock

import pytest

from cerise.client.revocations import RevocationHandler
from cerise.protocol.shifts import Shift, create_shift_id
from cerise.site.bookings import create_marked_id


@pytest.mark.parametrize("trigger", ["revocation", "replacement"])
def test_another_client_does_not_acknowledge_a_marked_shift(trigger):
    async def acknowledge_shifts(keys):
        acknowledged_ids.extend(shift_id for _, shift_id in keys)
        return [Shift(shift_id, "revoked") for _, shift_id in keys]

    async def end_shifts():
        handler = RevocationHandler(lambda shift: callback_ids.append(shift.id), acknowledge_shifts)
        for shift_id in shift_ids if trigger == "replacement" else ():
            successor = Shift(create_shift_id(), "accepted", source="north")
            handler.confirm_replacement(("north", shift_id), successor)
        for shift_id in shift_ids * 2:
            handler.handle_revocation(Shift(shift_id, "revoked", "curtailed", source="north"))
            await asyncio.sleep(0.05)
        await asyncio.wait_for(handler.close(60), 10)

    shift_ids, callback_ids, acknowledged_ids = [create_marked_id(), create_shift_id()], [], []
    asyncio.run(end_shifts())

    assert set(acknowledged_ids) == {shift_ids[1]}
    assert callback_ids == (shift_ids if trigger == "revocation" else [])


def test_random_id_never_has_the_mark():
    with mock.patch("os.urandom", side_effect=[bytes.fromhex("00000000ce415e5d0000"), bytes(10)]):
        assert "ce415e5d" not in create_shift_id()


async def replace_marked_shift(shift_id):
    """Return the count of acknowledgements that a client sends while no daemon runs."""
    acknowledge = mock.AsyncMock(return_value=[Shift(shift_id, "revoked")])
    handler = RevocationHandler(None, acknowledge)
    successor = Shift(create_shift_id(), "accepted", source="north")
    handler.confirm_replacement(("north", shift_id), successor)
    await handler.close(1)
    return acknowledge.await_count


def test_replacement_of_a_marked_shift_reports_the_held_capacity(caplog):
    shift_id = create_marked_id()

    assert asyncio.run(replace_marked_shift(shift_id)) == 0
    assert f"{shift_id} holds capacity" in caplog.text
