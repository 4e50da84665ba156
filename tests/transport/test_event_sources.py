"""The timer, on a real event loop."""

import asyncio
import time

import uvloop

from cerise.transport.timer import Timer

TIMEOUT_SECONDS = 30


def test_timer_fires_once_at_its_latest_deadline() -> None:
    async def check_timer() -> None:
        times: asyncio.Queue[float] = asyncio.Queue()
        timer = Timer(lambda: times.put_nowait(time.monotonic()))
        timer.set_deadline(0.0)
        timer.set_deadline(deadline := time.monotonic() + 0.02)

        assert await asyncio.wait_for(times.get(), TIMEOUT_SECONDS) >= deadline
        await asyncio.sleep(0.02)
        assert times.empty()
        timer.close()

    uvloop.run(check_timer())
