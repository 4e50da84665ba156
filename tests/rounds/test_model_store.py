"""An operator keeps the files of the models that the aggregators retain, and no others."""

from msgspec.structs import replace

from cerise.rounds.certificates import ModelStatement, compute_digest, create_file_reference
from cerise.rounds.log.state import RETAINED_MODEL_COUNT
from cerise.rounds.operator.model_store import ModelStore
from cerise.rounds.signing import Certificate, decode_statement, encode_statement
from tests.rounds.log_commands import certify


def save_model(store, round_number, data):
    statement = decode_statement(certify(0, round_number, bytes(32)).signed.payload, ModelStatement)
    payload = encode_statement(replace(statement, training_file=create_file_reference(data)))
    store.save_model(Certificate(payload, {}), data)


def test_files_follow_the_retained_models(tmp_path):
    store, contents = ModelStore(tmp_path), [b"model %d" % min(index, 20) for index in range(40)]
    for round_number, data in enumerate(contents):
        save_model(store, round_number, data)

        retained = set(contents[: round_number + 1][-RETAINED_MODEL_COUNT:])
        assert all(store.read_earlier_file(compute_digest(each)) == each for each in retained)
        assert len(list(tmp_path.glob("earlier-models/*"))) == max(0, len(retained) - 2)


def test_earlier_models_are_released_while_the_disk_is_low(tmp_path):
    has_free_disk = True
    store = ModelStore(tmp_path, lambda: has_free_disk)
    for round_number in range(5):
        save_model(store, round_number, b"model %d" % round_number)

    has_free_disk, file_counts = False, []
    for round_number in range(5, 9):
        save_model(store, round_number, b"model %d" % round_number)
        file_counts.append(len(list(tmp_path.glob("earlier-models/*"))))

    assert file_counts == [2, 1, 0, 0]
    for data in (b"model 7", b"model 8"):
        assert store.read_earlier_file(compute_digest(data)) == data
