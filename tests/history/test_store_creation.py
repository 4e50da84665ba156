"""Threads and processes can open a new history store at the same time."""

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cerise.learning.history.store import HistoryStore


def test_creation_waits_for_another_writer(tmp_path):
    store = HistoryStore(tmp_path)
    with closing(sqlite3.connect(store.path, isolation_level=None)) as other:
        # Another creator holds this lock while it changes the journal mode.
        other.execute("BEGIN IMMEDIATE")
        with ThreadPoolExecutor(1) as pool:
            listing = pool.submit(store.list_series)
            time.sleep(0.3)
            other.execute("COMMIT")

            assert listing.result() == []
