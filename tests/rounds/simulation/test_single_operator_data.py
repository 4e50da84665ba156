"""A decrypted sum must not have the gradient of only one operator."""

import pytest

from tests.rounds.simulation import test_site_ledger
from tests.rounds.simulation.test_site_ledger import import_sites, run_rounds

alliance = test_site_ledger.alliance
rounds_by_site = test_site_ledger.rounds_by_site


@pytest.mark.xfail(
    reason="updates of pure noise count toward the 10", raises=AssertionError, strict=True
)
def test_no_sum_is_published_in_which_only_one_operator_trains(alliance, rounds_by_site):
    import_sites(alliance, "a")

    run_rounds(alliance, 5)

    assert not alliance.checker.model_by_round.keys() & set(rounds_by_site["a"])
