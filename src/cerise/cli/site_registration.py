"""The privacy IDs of the sites that `cerise token issue` creates. No token carries one."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError
from cerise.learning.history.privacy_ids import FORWARDED_NAME_PREFIX, read_privacy_ids
from cerise.learning.history.registration import DoubtfulMeterError, confirm_series
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.paths import path_exists


def register_forwarding_sites(
    directory: NodeDirectory, site_indexes: Sequence[int], ids_path: Path | None
) -> str:
    """Register those of `site_indexes` that `ids_path` lists. Returns a notice about the rest."""
    if not path_exists(directory.settings_path):
        if ids_path is None:
            return ""
        raise InputError(
            f"{directory.path} is not the operator's node directory, which has its registry; omit "
            "--privacy-ids, and run `cerise data confirm --privacy-ids FILE` there"
        )
    store = HistoryStore(directory.data_directory / DIRECTORY_NAME)
    names = [f"{FORWARDED_NAME_PREFIX}{index}" for index in site_indexes]
    if ids_path is not None:
        id_by_name = read_privacy_ids(ids_path)
        id_by_name = {name: id_by_name[name] for name in names if name in id_by_name}
        # No reading and no removed meter may keep a site from its token.
        with contextlib.suppress(DoubtfulMeterError):
            confirm_series(store, id_by_name, allow_duplicates=True)
    try:
        with store.read_history() as transaction:
            names = [name for name in names if transaction.registry.get_privacy_id(name) is None]
    except StorageError as error:
        # A damaged history must not keep a site from its token.
        return f"Warning: {error}"
    if not names:
        return ""
    subject = f"{len(names)} sites, such as {names[0]}, have no privacy ID, so their"
    if len(names) == 1:
        subject = f"{names[0]} has no privacy ID, so its"
    return f"Note: {subject} readings do not train. Run `cerise data confirm --privacy-ids FILE`."
