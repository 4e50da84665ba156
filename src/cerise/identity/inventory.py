"""The tokens that an operator has issued or renewed, for `cerise token list` and `revoke --id`.

It holds claims, and no token or secret. Neither renewal nor revocation depends on it.
"""

import shutil
import sqlite3
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from cerise.errors import StorageError
from cerise.identity.principal import Principal
from cerise.paths import path_exists
from cerise.versioning import prepare_database

FORMAT_VERSION = 1
_FILE_NAME = "tokens.sqlite3"
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS tokens (id TEXT PRIMARY KEY, expiry INTEGER, claims BLOB);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_UPSERT = """
INSERT INTO tokens VALUES (?, ?, ?) ON CONFLICT (id)
DO UPDATE SET expiry = excluded.expiry, claims = excluded.claims WHERE excluded.expiry > expiry
"""


@contextmanager
def _open_database(path: Path) -> Iterator[sqlite3.Connection]:
    try:
        path.touch(mode=0o600)
        with closing(sqlite3.connect(path)) as connection, connection:
            prepare_database(connection, path, _SCHEMA, FORMAT_VERSION)
            yield connection
    except (sqlite3.Error, OSError) as error:
        raise StorageError(f"{path}: {error}; repair it, or move it away if damaged") from None


def record_tokens(directory: Path, principals: Iterable[Principal]) -> None:
    """Durably store `principals` in `directory`. Each token ID keeps its latest expiry."""
    rows = [(each.token_id, each.expiry_seconds, msgspec.json.encode(each)) for each in principals]
    with _open_database(directory / _FILE_NAME) as connection:
        connection.executemany(_UPSERT, rows)


def restore_tokens(backup_directory: Path, directory: Path) -> None:
    """Add the claims in `backup_directory`, which stays unchanged, to those of `directory`."""
    if path_exists(backup_directory / _FILE_NAME):
        with tempfile.TemporaryDirectory() as name:
            shutil.copyfile(backup_directory / _FILE_NAME, Path(name, _FILE_NAME))
            record_tokens(directory, load_tokens(Path(name)))


def load_tokens(directory: Path) -> list[Principal]:
    """Return the claims that `directory` has stored."""
    if not path_exists(directory / _FILE_NAME):
        return []
    with _open_database(directory / _FILE_NAME) as connection:
        rows = connection.execute("SELECT claims FROM tokens").fetchall()
    return [msgspec.json.decode(claims, type=Principal) for (claims,) in rows]
