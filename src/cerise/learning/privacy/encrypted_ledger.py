"""The copy of a site ledger that leaves the machine: AES-256-GCM over a fixed number of entries."""

import os
import struct

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from cerise.learning.privacy.eligibility import MAX_SITE_COUNT, SITE_ID_SIZE, PrivacySchedule
from cerise.learning.privacy.ledger import Ledger

FORMAT_VERSION = 3
_NONCE_SIZE = 12
# The last round, the confirmed round and the number of sites.
_HEADER = struct.Struct("<qqI")
# After the entries: the index of each one's parent, or its own. Release 0.4.0 skips and omits them.
_PARENTS = struct.Struct(f"<{MAX_SITE_COUNT}H")
# At the end: since version 2 the round of the opt-in, or -1, and in 3 the conversion's.
_TRAILER = struct.Struct("<q")
# A site's ID and its first round.
_ENTRY = struct.Struct(f"<{SITE_ID_SIZE}sI")


def encrypt_ledger(ledger: Ledger, key: bytes) -> bytes:
    """Return bytes whose size and distribution do not depend on `ledger`."""
    sites = ledger.schedule.first_round_by_site
    header = _HEADER.pack(ledger.last_round, ledger.schedule.confirmed_round, len(sites))
    entries = b"".join(_ENTRY.pack(bytes.fromhex(site_id), sites[site_id]) for site_id in sites)
    plaintext = header + entries.ljust(MAX_SITE_COUNT * _ENTRY.size, b"\0")
    index_by_key = {site_id: index for index, site_id in enumerate(sites)}
    indexes = [index_by_key[ledger.schedule.parent_by_site.get(each, each)] for each in sites]
    plaintext += _PARENTS.pack(*indexes, *[0] * (MAX_SITE_COUNT - len(sites)))
    opt_in_round, conversion_round = ledger.schedule.opt_in_round, ledger.schedule.conversion_round
    plaintext += _TRAILER.pack(-1 if opt_in_round is None else opt_in_round)
    version = b"\x02"
    if conversion_round is not None:
        version = bytes([FORMAT_VERSION])
        plaintext += _TRAILER.pack(conversion_round)
    nonce = os.urandom(_NONCE_SIZE)
    return version + nonce + AESGCM(key).encrypt(nonce, plaintext, version)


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
    trailer = plaintext[_HEADER.size + MAX_SITE_COUNT * _ENTRY.size :]
    keys, parents = list(sites), {}
    if len(trailer) > _PARENTS.size:
        pairs = zip(keys, _PARENTS.unpack_from(trailer), strict=False)
        parents = {site_id: keys[index] for site_id, index in pairs if keys[index] != site_id}
        trailer = trailer[_PARENTS.size :]
    rounds = [None if each < 0 else each for (each,) in _TRAILER.iter_unpack(trailer)]
    opt_in_round, conversion_round = [*rounds, None, None][:2]
    schedule = replace(
        schedule,
        first_round_by_site=sites,
        parent_by_site=parents,
        confirmed_round=confirmed_round,
        opt_in_round=opt_in_round,
        conversion_round=conversion_round,
    )
    return Ledger(schedule=schedule, last_round=last_round)
