"""The Python client for load shifts and tie-lines (docs/client.md). It does not import NumPy."""

from cerise.client.async_client import AsyncClient
from cerise.client.blocking import Client
from cerise.client.fleet import AsyncFleetClient
from cerise.config.alliance import load_alliance
from cerise.protocol.changes import (
    ClosureChange,
    LimitChange,
    LimitConfirmation,
    LimitStep,
    QuotaChange,
    ScheduleChange,
    SinkOffer,
    SiteAcknowledgement,
    SiteAttestation,
)
from cerise.protocol.shifts import Shift, ShiftRequest, create_shift_id

__all__ = [
    "AsyncClient",
    "AsyncFleetClient",
    "Client",
    "ClosureChange",
    "LimitChange",
    "LimitConfirmation",
    "LimitStep",
    "QuotaChange",
    "ScheduleChange",
    "Shift",
    "ShiftRequest",
    "SinkOffer",
    "SiteAcknowledgement",
    "SiteAttestation",
    "create_shift_id",
    "load_alliance",
]
