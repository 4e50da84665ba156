"""The sites of a benchmark that run the real client."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from cerise.bench.load import library_sites
from cerise.bench.load.record import REQUEST_DTYPE, Action


@pytest.mark.parametrize(
    ("action", "expected_status"), [(Action.ACKNOWLEDGE, "revoked"), (Action.LOOKUP, "rejected")]
)
def test_rejected_lookup_is_repeated_only_for_a_replaced_shift(action, expected_status):
    sites, request = mock.MagicMock(), np.zeros(1, REQUEST_DTYPE)
    request["action"] = action
    responses = [
        SimpleNamespace(status=each, reason="overloaded") for each in ("rejected", "revoked")
    ]
    sites._call_client = mock.AsyncMock(side_effect=responses)

    asyncio.run(library_sites.LibraryGenerator._resolve_request(sites, request))

    assert sites._encode_response.call_args.args[1].status == expected_status
