"""A rollback of every disk excuses the loss only of models that no copy holds."""

from unittest import mock

import pytest

from benchmarks.training_check import faults


@pytest.mark.parametrize(
    ("published_round", "operator_round", "expected"), [(7, 6, 8), (6, 7, 8), (None, -1, 0)]
)
def test_first_lost_round_follows_the_aggregators_and_the_operators_copies(
    monkeypatch, published_round, operator_round, expected
):
    report = mock.Mock(latest_model_round=published_round)
    monkeypatch.setattr(faults, "call_aggregators", lambda *_: report)
    monkeypatch.setattr(faults, "_read_model_round", lambda _: operator_round)
    cluster = mock.MagicMock(**{"list_names.return_value": ["node"]})
    # The first step after the note ends the fault.
    cluster.replace_disk.side_effect = InterruptedError

    with pytest.raises(InterruptedError):
        faults.Faults(cluster, None, None).replay_round()

    assert cluster.write_note.call_args.kwargs["first"] == expected
