"""After `line load` has seen a withdrawn document, no earlier revision of it sets a limit."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cerise.client.line_changes import load_limit_file, read_schedules
from cerise.config.topology_file import parse_topology
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.protocol.changes import WITHDRAWAL_END_INTERVAL, encode_change
from cerise.protocol.control import SetLimit, SetSchedule
from cerise.protocol.lines import select_directions
from tests.client.test_limit_files import (
    FRANCE,
    SPAIN,
    TOPOLOGY_TEXT,
    create_archive,
    format_document,
    format_hour,
    format_status,
)
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_dependent_answers import copy_first_disk
from tests.reservations.simulation.test_line_changes import call_leader, get_line_status
from tests.reservations.simulation.test_stale_reads import isolate_replicas
from tests.reservations.support import CENTRAL, create_change

WITHDRAWAL = format_document(format_status("A13"), revision=2).encode()


class CentralClient:
    """Its calls to the other regions raise `error_type`."""

    def __init__(self, grid, error_type):
        self._grid, self._error_type = grid, error_type

    async def change_line(self, line, source, change):
        topology = self._grid.alliance.topology
        if source != topology.regions[CENTRAL].name:
            raise self._error_type("another region")
        (direction,) = select_directions(topology, line, source)
        call = encode_change(topology, direction, change)
        raise call_leader(self._grid, replace(call, caller_time_ms=0))


def load_file(grid, path, content, error_type=AuthorizationError, preview=False):
    path.write_bytes(content)
    read_file = partial(read_schedules, path, on_excess="cap", preview=preview, reason="", actor="")
    client = CentralClient(grid, error_type)
    asyncio.run(load_limit_file(read_file, lambda: grid.alliance.topology, lambda _: client))


def load_revision(grid, revision):
    steps = [(START_INTERVAL, START_INTERVAL + 9, 900_000)]
    change = create_change(SetSchedule, steps=steps, document="ntc-1", revision=revision)
    return call_leader(grid, change)


@pytest.mark.parametrize(
    "content", [WITHDRAWAL, create_archive("no table", WITHDRAWAL)], ids=["document", "archive"]
)
def test_withdrawn_revisions_raise_no_limit_even_after_a_recovery(tmp_path, content):
    grid = SimulatedGrid(0)
    backup = copy_first_disk(grid, CENTRAL)
    assert load_revision(grid, 1).status == "applied"
    assert call_leader(grid, create_change(SetLimit, limit_kw=50)).status == "applied"

    with pytest.raises(InputError):
        load_file(grid, tmp_path / "limits", content)
    grid.simulation.run_for(0.5)
    grid.force_recovery(*backup)
    grid.simulation.run_for(5)

    assert all("superseded" in str(load_revision(grid, revision)) for revision in (1, 2))
    assert get_line_status(grid).intervals[2].limit_kw == 50
    assert load_revision(grid, 3).status == "applied"


def test_preview_records_no_withdrawal_and_an_unavailable_region_is_named(tmp_path):
    grid = SimulatedGrid(0)

    with pytest.raises(InputError, match="withdrawn"):
        load_file(grid, tmp_path / "limits", WITHDRAWAL, preview=True)
    assert load_revision(grid, 1).status == "applied"
    with pytest.raises(UnavailableError, match="region0, region2 did not record"):
        load_file(grid, tmp_path / "limits", WITHDRAWAL, UnavailableError)
    assert "superseded" in str(load_revision(grid, 1))


def test_withdrawal_and_its_repetition_are_unavailable_until_a_peer_stores_it():
    grid = SimulatedGrid(0)
    assert load_revision(grid, 1).status == "applied"
    steps = [(0, WITHDRAWAL_END_INTERVAL, 0)]
    withdrawal = create_change(SetSchedule, steps=steps, document="ntc-1", revision=3)
    isolate_replicas(grid, CENTRAL)

    for _ in range(2):
        error = call_leader(grid, withdrawal)
        assert isinstance(error, UnavailableError) and "store the withdrawal" in str(error)
    grid.simulation.network.heal()
    grid.simulation.run_for(5)

    assert isinstance(call_leader(grid, withdrawal), InputError)


def test_withdrawal_supersedes_no_document_of_another_sender_and_direction(tmp_path):
    topology, path, withdrawn_keys = parse_topology(TOPOLOGY_TEXT), tmp_path / "limits", set()
    read_file = partial(read_schedules, path, on_excess="cap", preview=False, reason="", actor="")

    def write_document(sender, *elements):
        tag = "sender_MarketParticipant.mRID"
        path.write_text(format_document(f"<{tag}>{sender}</{tag}>", *elements))

    async def record_change(line, source, change):
        withdrawn_keys.add((*select_directions(topology, line, source), change.document))

    client = SimpleNamespace(change_line=record_change)
    write_document("A", format_status("A13"), format_hour(areas=(FRANCE, SPAIN)))
    with pytest.raises(InputError, match="withdrawn"):
        asyncio.run(load_limit_file(read_file, lambda: topology, lambda _: client))
    write_document("B", format_hour(areas=(SPAIN, FRANCE)))
    ((direction, schedule),) = read_file(topology).items()

    assert withdrawn_keys and schedule.document
    keys = schedule.document, *schedule.documents
    assert withdrawn_keys.isdisjoint((direction, key) for key in keys)


def test_withdrawal_blocks_only_its_sender_and_loaded_revisions_block_all(tmp_path):
    grid, path = SimulatedGrid(0), tmp_path / "limits"

    def format_sender(sender):
        return f"<sender_MarketParticipant.mRID>{sender}</sender_MarketParticipant.mRID>"

    def load_archive(sender, revision):
        """The document is not the last of the archive, and so not the schedule's `document`."""
        path.write_bytes(
            create_archive(
                format_document(format_sender(sender), format_hour(), revision=revision),
                format_document(format_hour(), name="ntc-2"),
            )
        )
        options = {"on_excess": "cap", "preview": False, "reason": "", "actor": ""}
        (schedule,) = read_schedules(path, parse_topology(TOPOLOGY_TEXT), **options).values()
        steps, documents = [(START_INTERVAL, START_INTERVAL + 9, 1)], [*schedule.documents.items()]
        return call_leader(grid, create_change(SetSchedule, steps=steps, documents=documents))

    withdrawal = format_document(format_sender("A"), format_status("A13"), revision=5)
    with pytest.raises(InputError, match="withdrawn"):
        load_file(grid, path, withdrawal.encode())

    assert "superseded by revision 6" in str(load_archive("A", 5))
    assert load_archive("B", 2).status == "applied"
    assert "superseded by revision 2" in str(load_archive("B", 1))
    assert "superseded by revision 2" in str(load_revision(grid, 1))


def test_archive_that_would_supersede_itself_is_refused_before_any_change(tmp_path):
    tag, path = "sender_MarketParticipant.mRID", tmp_path / "limits"
    documents = [
        format_document(f"<{tag}>{sender}</{tag}>", format_hour(), revision=revision)
        for sender, revision in (("A", 5), ("B", 1))
    ]
    path.write_bytes(create_archive(*documents))
    options = {"on_excess": "cap", "preview": False, "reason": "", "actor": ""}

    with pytest.raises(InputError, match=r"sender A.*sender B.*another mRID"):
        read_schedules(path, parse_topology(TOPOLOGY_TEXT), **options)
