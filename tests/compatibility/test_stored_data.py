"""This release opens the whole data directory of every earlier format version."""

import json
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from cerise.client.request_log import Claim, RequestLog
from cerise.errors import InputError
from cerise.identity.authority import verify_first_manifest
from cerise.learning.forecast import load_policy
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.ledger import load_ledger
from cerise.learning.training.optimizer import decode_state
from cerise.protocol import wire
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.shifts import ShiftCodec
from cerise.protocol.sink_names import compute_counter
from cerise.raft.storage.inspection import inspect_storage
from cerise.reservations.node.replica import Replica
from cerise.reservations.records import convert_to_public, join_rows
from cerise.reservations.table.scanning import Selection
from cerise.rounds.aggregator.chunk_store import ChunkStore
from cerise.rounds.certificates import verify_model_certificate
from cerise.rounds.keys import EpochCertificate
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.protocol import Bucket
from cerise.rounds.roster import create_roster
from cerise.runtime.lock import check_data_owner
from cerise.site.state import load_state
from tests.compatibility.generate_fixture import PROGRAM_NAME
from tests.compatibility.support import ARCHIVE_PATHS, Fixture
from tests.reservations.exports import check_totals, read_export, read_totals
from tests.reservations.test_interfaces import COUNTER as INTERFACE_COUNTER
from tests.reservations.test_sinks import settle_sinks

SHIFT_FIELDS = ("id", "status", "reason", "source", "destination", "power_kw", "start", "end")


def select_fields(shift: dict[str, object]) -> list[object]:
    return [shift.get(name) for name in (*SHIFT_FIELDS, "route")]


def list_shifts(replica: Replica, source: str = "north") -> list[list[object]]:
    codec, machine = ShiftCodec(replica.alliance.topology), replica.machine
    pages = machine.store.create_view(machine.select_retained()).iterate_pages()
    responses = wire.RESPONSE_RECORD.iter_unpack(
        convert_to_public(join_rows(list(pages)), RESPONSE_DTYPE).tobytes()
    )
    shifts = (codec.decode_response(wire.ShiftResponse(*fields)) for fields in responses)
    return [
        select_fields(json.loads(msgspec.json.encode(shift)))
        for shift in shifts
        if shift.source == source
    ]


def test_an_archive_exists() -> None:
    assert ARCHIVE_PATHS


def test_archive_holds_no_secret(stored: Fixture) -> None:
    for path in filter(lambda path: path.is_file(), stored.path.rglob("*")):
        assert path.suffix not in (".key", ".share", ".token", ".pem")
        assert b"PRIVATE KEY" not in path.read_bytes()


def test_manifest_and_node_settings(stored: Fixture) -> None:
    alliance = verify_first_manifest((stored.path / "alliance.json").read_bytes(), "the fixture")

    assert alliance == stored.alliance
    assert [region.name for region in alliance.topology.regions] == ["north", "south"]
    assert len(alliance.operator_public_keys) == 10
    for path in (stored.path / "nodes").iterdir():
        directory = stored.get_node_directory(path.name)
        assert directory.load_settings().cluster_id == alliance.cluster_id
        assert check_data_owner(directory)


def test_source_replica_has_every_shift_and_line_change(stored: Fixture) -> None:
    expected_shifts = stored.expected["shifts"]
    assert [shift["status"] for shift in expected_shifts] == [
        "accepted",
        "cancelled",
        "refused",
    ] * 2
    expected = list(map(select_fields, expected_shifts))
    inspect_storage(stored.get_node_directory(stored.expected["replicas"][0]).raft_directory)

    snapshot_shifts = list_shifts(stored.open_replica(has_tail=False))
    replica = stored.open_replica()

    categories = {file.info.category for file in replica.machine.store.file_set.files}
    assert categories >= {"accepted", "refused", "totals"}
    assert snapshot_shifts == sorted(expected[:3])
    assert list_shifts(replica) == sorted(expected)
    lines = replica.machine.lines
    assert [record.change.limit_kw for record in lines.records.values()] == [350_000, 300_000]
    interval = stored.expected["start_seconds"] // INTERVAL_SECONDS
    cells = lines.read_cells(0, interval, interval + 4)
    assert cells["limit_kw"].tolist() == [300_000] * 4
    assert cells["booked_kw"].tolist() == [200_000] * 3 + [0]


# Earlier releases have none of them.
@pytest.mark.parametrize("stored", ARCHIVE_PATHS[4:], indirect=True, ids=lambda path: path.name)
def test_replicas_have_the_interface_the_sink_and_the_schedule(stored: Fixture) -> None:
    north, south = stored.open_replica(0), stored.open_replica(1)
    interval = stored.expected["start_seconds"] // INTERVAL_SECONDS

    def read_cell(replica: Replica, counter: int, offset: int = 0) -> tuple[int, int]:
        cells = replica.machine.lines.read_cells(counter, interval + offset, interval + offset + 1)
        return cells[["limit_kw", "booked_kw"]].item()

    assert read_cell(north, INTERFACE_COUNTER) == (500_000, 100_000)
    assert read_cell(south, compute_counter("hall")) == (600_000, 200_000)
    limits_kw = [read_cell(south, 1, offset)[0] for offset in (23, 24, 35, 36)]
    assert limits_kw == [400_000, 123_000, 123_000, 400_000]
    assert settle_sinks(south, caller_index=1, start=interval) == {
        (0, interval // 288, 42_500): 200_000 * 3 * INTERVAL_SECONDS * 1000
    }


@pytest.mark.parametrize("region_index", range(2))
def test_settlement_totals_start_from_the_stored_shifts(stored: Fixture, region_index: int) -> None:
    machine = stored.open_replica(region_index).machine

    check_totals(machine)
    assert read_totals(machine, direction=0)
    assert machine.store.find_deleted_zone(Selection()) is None


# Later releases keep totals from the start.
@pytest.mark.parametrize("stored", ARCHIVE_PATHS[:1], indirect=True, ids=["0.1.0"])
def test_totals_of_an_alliance_older_than_retention_start_with_its_stored_shifts(
    stored: Fixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    older = msgspec.structs.replace(stored.alliance, start_time_seconds=1)
    monkeypatch.setattr(Fixture, "alliance", older)
    machine = stored.open_replica().machine

    with pytest.raises(InputError, match=r"deleted before settlement totals.*data from"):
        read_totals(machine)
    assert read_totals(machine, start_interval=machine.get_register("retention_floor_interval"))


def test_destination_replica_has_the_accepted_shifts(stored: Fixture) -> None:
    shifts = stored.expected["shifts"]

    actual = [shift for shift in list_shifts(stored.open_replica(1)) if "accepted" in shift]

    assert actual == sorted(select_fields(each) for each in shifts if each["status"] == "accepted")


def test_flexible_requests_in_the_log_replay_to_the_same_grants(stored: Fixture) -> None:
    expected = sorted(map(select_fields, stored.expected.get("flexible_shifts", [])))

    assert list_shifts(stored.open_replica(1, has_tail=False), "south") == []
    assert list_shifts(stored.open_replica(1), "south") == expected


def test_replayed_entries_send_the_messages_that_the_peer_received(stored: Fixture) -> None:
    streams = [stored.open_replica(region).machine.streams for region in range(2)]

    for sender, receiver in ((0, 1), (1, 0)):
        sent = streams[sender].outboxes.streams[receiver]
        received = streams[receiver].outboxes.streams[sender]
        assert sent["next_sequence"] == received["received_sequence"] > 0
        assert sent["sent_hash"] == received["received_hash"]


def test_both_regions_export_the_shifts_with_their_times(stored: Fixture) -> None:
    source, destination = (read_export(stored.open_replica(region).machine) for region in range(2))

    flexible_count = len(stored.expected.get("flexible_shifts", []))
    assert len(source) == 4 + flexible_count and source.keys() == destination.keys()
    for id_low, row in source.items():
        # In format version 1, a destination has its own log times.
        assert abs(destination[id_low].decided_ms - row.decided_ms) < 20
        assert abs(destination[id_low].ended_ms - row.ended_ms) < 20


def test_aggregator_has_every_round_and_a_whole_model(stored: Fixture) -> None:
    expected_rounds, roster = stored.expected["published_rounds"], create_roster(stored.alliance)
    inspect_storage(stored.aggregator.raft_directory)

    snapshot, state = stored.open_round_log(has_tail=False).state, stored.open_round_log().state

    assert snapshot.models[-1].round_number < state.models[-1].round_number == expected_rounds[-1]
    published = [each.round_number for each in state.finished if each.phase == "published"]
    assert published == expected_rounds
    assert EpochCertificate.decode(state.epochs[0].certificate, roster).public_key.epoch == 1
    statements = [verify_model_certificate(each.certificate, roster) for each in state.models]
    chunks = ChunkStore(stored.aggregator.data_directory / "chunks")
    # Each chunk is on three of the five aggregators. A model this small has one for each file.
    *_, statement = (
        each
        for each in statements
        if len(chunks.list_digests(Bucket(each.round_number, "model"))) == 2
    )
    bucket = Bucket(statement.round_number, "model")
    training_data, inference_data = (
        b"".join(chunks.read_chunk(bucket, digest) for digest in file.chunk_digests)
        for file in (statement.training_file, statement.inference_file)
    )
    statement.training_file.verify_content(training_data)
    statement.inference_file.verify_content(inference_data)
    assert decode_state(training_data).layout.hidden_width == 4
    load_policy(inference_data)


def test_operator_has_its_history_ledger_and_signing_record(stored: Fixture) -> None:
    directory, first_round = stored.operator.data_directory, stored.expected["published_rounds"][0]
    store = HistoryStore(directory / DIRECTORY_NAME)

    sums = {
        summary.name: np.nansum(store.read_series(summary.name).values)
        for summary in store.list_series()
    }
    ledger = load_ledger(directory)
    record = SigningRecord(directory / "rounds" / "signed.json")

    assert sums == pytest.approx(stored.expected["series_sums"])
    assert ledger.schedule.settings == stored.alliance.topology.privacy
    assert ledger.last_round >= record.get_latest_round("contribution") > first_round
    model = decode_state((directory / "rounds" / "model.safetensors").read_bytes())
    assert model.layout.hidden_width == 4


def test_upgraded_history_detects_a_copy_of_an_earlier_import(stored: Fixture) -> None:
    store = HistoryStore(stored.operator.data_directory / DIRECTORY_NAME)
    meter = store.read_series(store.list_series(SeriesKind.LOAD)[0].name)

    with pytest.raises(InputError, match="two privacy budgets"):
        store.append_series([replace(meter, name="copy", values=2 * meter.values)])


def test_site_has_its_settings_progress_and_model(stored: Fixture) -> None:
    site = stored.site

    state = load_state(site.data_directory / "state.json")

    assert site.load_site_settings().power_cap_kw == 100
    assert [progress.job for progress in state.jobs] == site.load_inputs().jobs
    assert state.jobs[0].job.energy_kwh == 60
    (setpoint,) = json.loads(site.setpoints_path.read_bytes())["setpoints"]
    assert [each.power_kw for each in state.commitments] == pytest.approx([setpoint["home_kw"]])
    assert stored.open_site_model().guard.highest_version in stored.expected["published_rounds"]


# Earlier releases have no request log.
@pytest.mark.parametrize("stored", ARCHIVE_PATHS[5:], indirect=True, ids=lambda path: path.name)
def test_request_log_has_the_program_of_each_shift(
    stored: Fixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(stored.path / "state"))
    monkeypatch.setattr("time.time", lambda: stored.expected["start_seconds"])

    def list_claims(program_name: str) -> set[Claim]:
        log = RequestLog(stored.alliance, has_callback=False, program_name=program_name)
        return {log.resolve_claim(0, each["id"], False) for each in stored.expected["shifts"]}

    assert list_claims("other") == {Claim.FOREIGN}
    assert list_claims(PROGRAM_NAME) == {Claim.OWN}
