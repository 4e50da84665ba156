"""Finds the shifts that a leader's unapplied entries accept, which release 0.3.0 then answered."""

from collections import defaultdict

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE, view_records
from cerise.reservations.records import KEY_DTYPE, REPLY_MESSAGE_DTYPE


def _list_ended_ids(batch):
    """Return the `id_low` of each shift that the commands and requests of `batch` may end."""
    keys = b"".join(each.keys for each in batch.commands if each.kind != Kind.RESEND_TOTALS)
    requests = view_records(batch.requests, REQUEST_DTYPE)
    return [
        *view_records(keys, KEY_DTYPE)["id_low"].tolist(),
        *requests["id_low"][requests["kind"] == Kind.CANCEL].tolist(),
    ]


def predict_acceptances(machine, batches):
    """Return the answers for the shifts whose last vote is in the last of `batches`."""
    if any(batch.starts_term or batch.resumptions for batch in batches):
        return []
    blocked_ids = {id_low for batch in batches[:-1] for id_low in _list_ended_ids(batch)}
    grants_kw, latest_ids = defaultdict(dict), set()
    for batch in batches:
        latest_ids.clear()
        for chunk in batch.chunks:
            if chunk.epochs != machine.streams.get_epochs(chunk.sender):
                return []
            messages = view_records(chunk.messages, REPLY_MESSAGE_DTYPE)
            is_deferred = chunk.sender in batch.deferred_sequences
            for id_low, kind, reason, granted_kw in messages[
                ["id_low", "kind", "reason", "granted_kw"]
            ].tolist():
                if kind == Kind.VOTE and reason == Reason.NONE and not is_deferred:
                    grants_kw[id_low][chunk.sender] = granted_kw
                    latest_ids.add(id_low)
                else:
                    blocked_ids.add(id_low)
    responses = []
    for shift in machine.select_pending_shifts() if latest_ids else ():
        id_low = shift["id_low"].item()
        awaited_regions = {
            machine.routing.importers[direction].item()
            for hop, direction in enumerate(shift["route"])
            if direction != NO_DIRECTION and shift["awaited_mask"] >> hop & 1
        }
        if (
            id_low in latest_ids - blocked_ids
            and awaited_regions
            and awaited_regions <= grants_kw[id_low].keys()
            and not shift["replaced_id_high"]
        ):
            response = np.zeros(1, RESPONSE_DTYPE)
            for name in set(RESPONSE_DTYPE.names) & set(shift.dtype.names):
                response[name] = shift[name]
            response["status"], response["flags"] = Status.ACCEPTED, 0
            response["power_kw"] = min(
                filter(None, [shift["power_kw"], *grants_kw[id_low].values()])
            )
            responses.append(response)
    return responses
