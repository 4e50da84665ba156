"""Corruption never lowers what the ledger has charged."""

import contextlib
import json

from msgspec.structs import replace

from cerise.errors import StorageError
from cerise.learning.privacy.ledger import (
    Ledger,
    get_ledger_path,
    load_ledger,
    save_ledger,
)
from tests.learning.builders import create_schedule


def save_site_ledger(directory):
    schedule = replace(create_schedule(unit="site"), first_round_by_site={"0123456789ab": 40})
    save_ledger(directory, ledger := Ledger(schedule=schedule, last_round=77))
    return ledger


def test_no_flipped_bit_changes_the_ledger(tmp_path):
    expected, path = save_site_ledger(tmp_path), get_ledger_path(tmp_path)
    content = path.read_bytes()

    for bit_index in range(8 * len(content)):
        corrupted = bytearray(content)
        corrupted[bit_index // 8] ^= 1 << bit_index % 8
        path.write_bytes(corrupted)
        with contextlib.suppress(StorageError):
            assert load_ledger(tmp_path) == expected


def test_ledger_without_a_checksum_is_read(tmp_path):
    expected, path = save_site_ledger(tmp_path), get_ledger_path(tmp_path)
    document = json.loads(path.read_bytes())
    path.write_text(json.dumps({key: document[key] for key in Ledger.__struct_fields__}))

    assert load_ledger(tmp_path) == expected
