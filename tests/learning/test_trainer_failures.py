"""Whatever stops the other operators' gradients, a decrypted sum must not have only one."""

import pytest

from benchmarks.trainer_failures import measure_worst_rate, simulate_rounds

SIZES = {
    "10 of 643": [643] * 10,
    "14 of 643": [643] * 14,
    "14 of 300": [300] * 14,
    "unequal": [4000, 2000, 1000, 500, 300] + [134] * 9,
    "mostly empty": [643] * 10 + [0] * 22,
}


@pytest.mark.parametrize("pattern", ["isolated", "intermittent", "lasting", "gaps", "phases"])
@pytest.mark.parametrize("size", SIZES)
def test_single_gradient_is_not_decrypted_and_the_next_round_publishes(size, pattern):
    outcomes = simulate_rounds(SIZES[size], pattern, 480)

    assert outcomes.sampled_counts[1] >= 12
    assert outcomes.decrypted_counts[1] == 0 and outcomes.max_consecutive_abort_count <= 1


def test_empty_operators_do_not_stand_in_for_absent_ones():
    outcomes = simulate_rounds([5000] * 10 + [0] * 22, "pauses", 600)

    assert outcomes.sampled_counts[1] == 150 and outcomes.uploaded_count > 0
    assert outcomes.decrypted_counts[1] == 0 and outcomes.max_consecutive_abort_count <= 1


@pytest.mark.parametrize("member_count", [10, 32])
def test_bound_holds_after_the_worst_history(member_count):
    assert measure_worst_rate(member_count, 1, 50_000) <= 1e-4


def test_counts_of_small_operators_show_that_most_sites_have_stopped():
    assert simulate_rounds([200] * 10, "isolated", 4000).compute_exposure_rate(1) == 0


@pytest.mark.parametrize("pattern", ["isolated", "intermittent"])
def test_counts_show_that_most_sites_have_stopped_under_version_6(pattern):
    assert simulate_rounds([643] * 14, pattern, 4000, version=6).compute_exposure_rate(1) < 0.02


def test_small_alliance_withholds_its_gradients_and_aborts_no_round():
    outcomes = simulate_rounds([200] * 10, "none", 1000)

    assert outcomes.uploaded_count < 30 and outcomes.aborted_count == 0


@pytest.mark.parametrize("pattern", ["none", "missed rounds"])
@pytest.mark.parametrize("site_count", [300, 400, 450, 510])
def test_alliance_near_the_limit_rarely_aborts_a_round(site_count, pattern):
    outcomes = simulate_rounds([site_count] * 14, pattern, 1000)

    assert outcomes.aborted_count <= 18 and outcomes.max_consecutive_abort_count <= 1


@pytest.mark.parametrize(
    ("operator_count", "version", "max_aborted_count"),
    [(10, 6, 0), (14, 6, 0), (10, 7, 4), (14, 7, 0)],
)
def test_working_trainers_learn(operator_count, version, max_aborted_count):
    outcomes = simulate_rounds([643] * operator_count, "none", 2000, version=version)

    assert outcomes.learned_count > 0.99 * 2000 and outcomes.aborted_count <= max_aborted_count


@pytest.mark.parametrize(
    ("pattern", "round_count", "min_learned_count"),
    [("none", 10, 6), ("full restarts", 20, 14), ("four absent", 1000, 970), ("lasting", 90, 52)],
)
def test_history_does_not_delay_learning(pattern, round_count, min_learned_count):
    assert simulate_rounds([643] * 14, pattern, round_count).learned_count >= min_learned_count


@pytest.mark.parametrize("previous_release_count", [1, 5, 9, 13])
def test_upgraded_operators_abort_no_more_rounds_under_version_6(previous_release_count):
    mixed, previous = (
        simulate_rounds([250] * 14, "none", 600, version=6, previous_release_count=count)
        for count in (previous_release_count, 14)
    )

    assert mixed.aborted_count <= previous.aborted_count


@pytest.mark.parametrize(("pattern", "previous_release_count"), [("lasting", 9), ("gaps", 0)])
def test_upgraded_operators_end_a_stale_quorum_under_version_6(pattern, previous_release_count):
    mixed, previous = (
        simulate_rounds([643] * 14, pattern, 900, version=6, previous_release_count=count)
        for count in (previous_release_count, 14)
    )

    assert mixed.decrypted_counts[1] == 0 < previous.decrypted_counts[1]
