"""Concurrent model downloads from one gateway."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from cerise.gateway.http.rounds import RoundEndpoints
from cerise.identity.tokens import TokenRole
from tests.support.event_loop import run_in_loop


async def iterate_chunks(_statement, _kind):
    for chunk in (b"first", b"second"):
        yield chunk


@run_in_loop
async def test_slow_readers_delay_only_their_own_operator():
    endpoints = RoundEndpoints(mock.Mock())
    endpoints._fetch_model = mock.AsyncMock(return_value=(None, mock.Mock()))
    endpoints._get_client = lambda _request: SimpleNamespace(iterate_chunks=iterate_chunks)

    async def start_download(operator_index):
        principal = SimpleNamespace(role=TokenRole.OPERATOR, operator_index=operator_index)
        response = await endpoints.download_model(mock.Mock(principal=principal))
        assert await anext(response.chunks) == b"first"
        return response.chunks

    slow_downloads = [await start_download(0), await start_download(0)]
    queued_download = asyncio.create_task(start_download(0))

    chunks = await asyncio.wait_for(asyncio.create_task(start_download(1)), 10)
    assert [chunk async for chunk in chunks] == [b"second"]
    assert not queued_download.done()
    await slow_downloads[0].aclose()
    await asyncio.wait_for(queued_download, 10)
