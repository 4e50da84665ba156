"""Opening a history store: a new one from several threads at once, and a read-only one."""

import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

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


def test_store_on_a_read_only_mount_is_read_without_creating_a_file(tmp_path, monkeypatch):
    store = HistoryStore(tmp_path / "a b?c")
    with store.edit_history():
        pass
    monkeypatch.setattr(os, "statvfs", lambda _path: SimpleNamespace(f_flag=os.ST_RDONLY))

    with store.read_history() as transaction:
        assert transaction.list_series() == []
        assert list(store.path.parent.iterdir()) == [store.path]
