"""A site's listing skips the files of other sites, also directly after a restart."""

import shutil
from unittest import mock

import pytest

from cerise.reservations.store import site_index
from cerise.reservations.store.file_set import Catalog
from cerise.reservations.store.sealed_file import SealedFile
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.scanning import Selection
from tests.reservations.test_row_search import Store
from tests.support.known_bugs import KnownBugError, check_required_behavior

FILE_COUNT = 12


@pytest.fixture
def store(tmp_path, monkeypatch):
    """Beside a large file, the site `1000 + index` has two shifts in the file `1 + index`."""
    monkeypatch.setattr(site_index, "_MIN_SAVED_ROW_COUNT", 2)
    store = Store(tmp_path)
    for index in range(FILE_COUNT):
        rows = store.rows[:2].copy()
        rows["site_key"], rows["start_interval"] = 1000 + index, 2**30
        store.write_file("accepted", rows)
    store.update_indexes()
    return store


def list_searched_files(store, site_key):
    view = StoreView(Selection(site_key=site_key, start_interval=1), Catalog(store.writer.files))
    with mock.patch.object(
        SealedFile, "find_groups", autospec=True, side_effect=SealedFile.find_groups
    ) as find_groups:
        assert sum(map(len, view.iterate_pages())) == 2
    return {store.writer.files.index(call.args[0]) for call in find_groups.call_args_list}


def test_restarted_replica_searches_only_the_files_of_the_site(store):
    assert list_searched_files(store, 1004) == {5}
    store.update_indexes()

    store.restart()

    assert list_searched_files(store, 1004) == {5}


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a download has no site indexes")
def test_replica_that_has_downloaded_its_store_searches_only_the_files_of_the_site(store):
    # A snapshot names only the sealed files.
    shutil.rmtree(store.storage.index_directory)
    store.storage.index_directory.mkdir()
    store.restart()

    searched_files = list_searched_files(store, 1004)

    with check_required_behavior():
        assert searched_files == {5}


@pytest.mark.parametrize("fault", ["truncation", "changed_byte", "other_file"])
def test_corrupt_index_is_ignored_and_saved_again(store, fault):
    path, other_path = (
        store.storage.index_directory / f"{file.info.file_id:016x}{site_index.SUFFIX}"
        for file in store.writer.files[1:3]
    )
    content = path.read_bytes()
    faults = {"truncation": b"", "changed_byte": content[:-1] + b"\1"}
    path.write_bytes(faults.get(fault, other_path.read_bytes()))

    store.restart()

    assert list_searched_files(store, 1000) == {1}
    assert list_searched_files(store, 1004) == {1, 5}
    store.update_indexes()
    assert path.read_bytes() == content


def test_index_is_deleted_with_its_file(store):
    del store.writer.files[2:]

    store.update_indexes()

    assert len(list(store.storage.index_directory.glob(f"*{site_index.SUFFIX}"))) == 1
