"""Which manifests count toward an operator's gradient quorum."""

import contextlib
from unittest import mock

import pytest

from cerise.errors import CeriseError
from cerise.rounds.operator import holder
from tests.support.event_loop import run_in_loop


@pytest.mark.parametrize("has_current_format", [True, False])
@run_in_loop
async def test_only_a_manifest_of_the_current_format_is_recorded(monkeypatch, has_current_format):
    error = None if has_current_format else CeriseError("another update format")
    monkeypatch.setattr(holder, "fetch_verified_chunk", mock.AsyncMock(side_effect=error))
    monkeypatch.setattr(holder, "verify_manifest", lambda *_: [mock.Mock(activity=1.0)])
    session = mock.Mock(
        **{"cipher.threshold_chunk_count": 1, "cipher.public_key.members": range(10)}
    )

    with contextlib.suppress(CeriseError):
        await holder.check_manifest(session, mock.Mock(headers={}), {})

    assert session.services.gradient_quorum.record_manifest.called == has_current_format
