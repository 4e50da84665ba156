"""The database of a site's raw readings, from which the means in its history are computed."""

import sqlite3
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from pathlib import Path

from cerise.errors import StorageError
from cerise.paths import path_exists
from cerise.versioning import prepare_database

FORMAT_VERSION = 1
_FILE_NAME = "readings.sqlite3"
_LOCK_TIMEOUT_SECONDS = 60.0
_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS readings (
    meter TEXT, start REAL, duration INTEGER, power_kw REAL, received REAL,
    PRIMARY KEY (meter, start)) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS readings_by_received ON readings (received);
PRAGMA user_version = {FORMAT_VERSION};
"""


@contextmanager
def open_posted_readings(directory: Path) -> Iterator[sqlite3.Connection]:
    """Yield one write transaction. Its lock must be taken before that of the history."""
    path = directory / _FILE_NAME
    try:
        with closing(
            sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS, isolation_level=None)
        ) as connection:
            connection.execute("PRAGMA secure_delete = ON")
            prepare_database(connection, path, _SCHEMA, FORMAT_VERSION)
            connection.execute("BEGIN IMMEDIATE")
            yield connection
            connection.execute("COMMIT")
    except sqlite3.Error as error:
        raise StorageError(f"{path}: {error}") from error


def edit_posted_readings(directory: Path) -> AbstractContextManager[sqlite3.Connection | None]:
    """Like `open_posted_readings`, but yield None if no reading was ever posted."""
    return open_posted_readings(directory) if path_exists(directory / _FILE_NAME) else nullcontext()


def delete_posted_readings(connection: sqlite3.Connection, meters: Collection[str]) -> set[str]:
    """Erase the readings of `meters`, and return those that had any."""
    statement = "DELETE FROM readings WHERE meter = ?"
    return {meter for meter in meters if connection.execute(statement, (meter,)).rowcount}
