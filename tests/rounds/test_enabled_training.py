"""A running operator starts to train when a manifest enables training."""

import asyncio
from unittest import mock

from cerise.cluster import roles
from cerise.config.alliance import Role
from cerise.config.topology import Operator


def test_token_issuer_becomes_an_operator(monkeypatch):
    asyncio.run(check_role_change(monkeypatch))


async def check_role_change(monkeypatch):
    callbacks, is_issuing, run_operator = [], asyncio.Event(), mock.AsyncMock()
    context = mock.Mock(stop_event=asyncio.Event(), on_alliance_change=callbacks.append)
    context.alliance.nodes, context.alliance.topology.operators = [], [Operator("a")]
    context.node.index = 0
    context.node.role, context.alliance.topology.training.enabled = Role.OPERATOR, False

    async def run_issuer(_context):
        is_issuing.set()
        await context.stop_event.wait()

    monkeypatch.setattr("os.nice", lambda _: 0)
    monkeypatch.setattr("cerise.runtime.token_service.run_token_issuer", run_issuer)
    monkeypatch.setattr(roles, "_import_role", lambda _: run_operator)
    task = asyncio.create_task(roles.load_role(context)(context))
    await is_issuing.wait()
    run_operator.assert_not_called()

    context.alliance.topology.training.enabled = True
    for callback in callbacks:
        callback(context.alliance)
    await asyncio.wait([task], timeout=2)

    run_operator.assert_awaited_once_with(context)
