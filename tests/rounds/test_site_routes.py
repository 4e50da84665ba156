"""The operator's routes for its sites refuse query parameters that they would ignore."""

import asyncio
from unittest import mock

from cerise.rounds.distribution import protocol, server


def test_only_the_announcement_takes_a_query(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "serve_sites", serve_sites := mock.AsyncMock())
    model_server = mock.Mock(_context=mock.Mock(data_directory=tmp_path))

    asyncio.run(server.ModelServer.run(model_server))

    routes = serve_sites.call_args.args[1]
    assert [route.path for route in routes if route.accepts_query] == [protocol.ANNOUNCEMENT_PATH]
