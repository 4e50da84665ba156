"""The copy of a site ledger that leaves the machine: AES-256-GCM over a fixed number of entries."""

import os
import struct

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from cerise.learning.privacy.eligibility import SITE_ID_SIZE, PrivacySchedule
from cerise.learning.privacy.ledger import MAX_SITE_COUNT, Ledger

_VERSION = b"\x02"
_NONCE_SIZE = 12
# The last round, the confirmed round and the number of sites.
_HEADER = struct.Struct("<qqI")
# Since version 2, after the entries: the round of the opt-in, or -1.
_TRAILER = struct.Struct("<q")
# A site's ID and its first round.
_ENTRY = struct.Struct(f"<{SITE_ID_SIZE}sI")


def encrypt_ledger(ledger: Ledger, key: bytes) -> bytes:
    """Return bytes whose size and distribution do not depend on `ledger`."""
    sites = ledger.schedule.first_round_by_site
    header = _HEADER.pack(ledger.last_round, ledger.schedule.confirmed_round, len(sites))
    entries = b"".join(_ENTRY.pack(bytes.fromhex(site_id), sites[site_id]) for site_id in sites)
    plaintext = header + entries.ljust(MAX_SITE_COUNT * _ENTRY.size, b"\0")
    opt_in_round = ledger.schedule.opt_in_round
    plaintext += _TRAILER.pack(-1 if opt_in_round is None else opt_in_round)
    nonce = os.urandom(_NONCE_SIZE)
    return _VERSION + nonce + AESGCM(key).encrypt(nonce, plaintext, _VERSION)


def decrypt_ledger(data: bytes, key: bytes, schedule: PrivacySchedule) -> Ledger | None:
    """Return the ledger under `schedule`, or None unless `data` was encrypted with `key`."""
    nonce, ciphertext = data[1 : 1 + _NONCE_SIZE], data[1 + _NONCE_SIZE :]
    try:
        plaintext = AESGCM(key).decrypt(nonce, ciphertext, data[:1])
    except (InvalidTag, ValueError):
        return None
    last_round, confirmed_round, site_count = _HEADER.unpack_from(plaintext)
    entries = _ENTRY.iter_unpack(plaintext[_HEADER.size :][: site_count * _ENTRY.size])
    sites = {site_id.hex(): first_round for site_id, first_round in entries}
    schedule = replace(schedule, first_round_by_site=sites, confirmed_round=confirmed_round)
    if data[:1] == _VERSION:
        (opt_in_round,) = _TRAILER.unpack(plaintext[-_TRAILER.size :])
        schedule = replace(schedule, opt_in_round=None if opt_in_round < 0 else opt_in_round)
    return Ledger(schedule=schedule, last_round=last_round)
