"""Privacy bugs, fixed and open. journal/bug-open-privacy-limits.md describes each."""

import contextlib
from dataclasses import replace

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.store import HistoryStore
from cerise.rounds.distribution.readings import ReadingReceiver
from tests.learning.test_renumbered_sites import METER, OTHER_METER, Operator


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def test_scaled_copy_of_a_regular_load_does_not_train(tmp_path):
    store = HistoryStore(tmp_path)
    values = np.resize(METER.values[: 86_400 // METER.interval_seconds], len(METER.values))

    with contextlib.suppress(InputError):
        for name, factor in (("a", 1), ("b", 3)):
            store.append_series([replace(METER, name=name, values=factor * values)])

    assert len(store.list_training_meters()) == 1


@expect_failure("a stored meter keeps a name that could be the same meter unconfirmed")
def test_one_site_does_not_delay_another(tmp_path):
    unconfirmed_names = []
    for has_first_site in (False, True):
        operator = Operator(tmp_path / str(has_first_site))
        if has_first_site:
            operator.forward_readings("site-1", 0, 35)
        operator.run_round()
        operator.forward_readings("site-2", 35, 70, OTHER_METER)
        operator.run_round()
        unconfirmed_names.append(operator.store.list_unconfirmed_names())

    assert unconfirmed_names[0] == unconfirmed_names[1]


@expect_failure("the refusal of a copy shows that another meter has those readings")
def test_answer_to_a_site_does_not_depend_on_other_meters(tmp_path):
    store = HistoryStore(tmp_path)
    store.append_series([replace(METER, name="site-1")], is_forwarded=True)

    errors = ReadingReceiver(store)._store_uploads([[replace(METER, name="site-2")]])

    assert errors == [None]
