"""Two runs that differ only in data that a caller may not see give it equal responses."""

import pytest

from cerise.protocol.codes import Reason
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import SOUTH
from tests.reservations.test_sinks import START, request_sink, send_offer

OUTSIDER, BUYER = 0, 1


@pytest.mark.parametrize(
    "options", [{}, {"min_power_kw": 1}, {"max_delay_intervals": 9}, {"interval_count": 4}]
)
def test_refusal_depends_on_neither_the_offer_nor_the_load_of_a_private_sink(options):
    def list_refusals(limit_kw, booked_kw, offer_start):
        grid = ScriptedGrid()
        window = {"start_interval": offer_start, "end_interval": START + 3}
        send_offer(grid, limit_kw, operator_indexes=(BUYER,), **window)
        grid.book_shift(
            grid.regions[0],
            grid.regions[SOUTH],
            booked_kw,
            sink="hall",
            operator_index=BUYER,
            start_interval=START + 1,
        )
        fields = ["status", "reason", "start_interval", "limiting_interval", "free_kw"]
        return [
            request_sink(grid, power_kw, operator_index=OUTSIDER, start_interval=start, **options)[
                fields
            ].item()
            for power_kw in (1, 500, 5000)
            for start in range(START - 1, START + 4)
        ]

    refusals = list_refusals(1000, 700, START)

    assert refusals == list_refusals(4000, 10, START + 1)
    assert {(each[1], each[4]) for each in refusals} == {(Reason.SINK_CAPACITY, 0)}
