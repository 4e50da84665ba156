"""How well the sums of many rounds reveal the mean gradient of an operator that trains alone.

Prints the cosine between the mean sum and that gradient, in the output layers of the untrained
model, which is held fixed. The sums are those of the rounds in which only that operator has
eligible sites. Run it with OPENBLAS_NUM_THREADS=1.
"""

import argparse
from pathlib import Path

import numpy as np

from cerise.config.privacy import PrivacySettings
from cerise.learning.evaluation.inputs import read_series
from cerise.learning.evaluation.scenario import OPERATOR_COUNT, create_scenario
from cerise.learning.evaluation.training import SimulatedOperator
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.layout import HEAD_LAYERS, LINEAR_LAYER, FloatArray, ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.trainer import SITE_WINDOW_COUNT, compute_gradient, compute_gradient_sum
from cerise.learning.training.gradient import CLIP_NORM
from cerise.learning.training.gradient_quorum import is_gradient_withheld, is_sum_decryptable
from cerise.learning.training.optimizer import create_initial_state

LAYOUT = ModelLayout(64)
ROUNDS_PER_DAY = 288


def select_output_layers(values: FloatArray) -> FloatArray:
    arrays, layers = LAYOUT.get_arrays(values), (HEAD_LAYERS[-1], LINEAR_LAYER)
    selected = np.concatenate([arrays[name].ravel() for name in arrays if name.startswith(layers)])
    return np.asarray(selected / np.linalg.norm(selected))


def has_eligible_sites(member: SimulatedOperator, round_number: int) -> bool:
    first_rounds = set(member.schedule.first_round_by_site.values())
    return any(member.schedule.find_calibration_count(each, round_number) for each in first_rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prices", type=Path, required=True)
    parser.add_argument("--loads", type=Path, nargs="+", required=True)
    parser.add_argument(
        "--late", action="store_true", help="The others have sites too, and start 30 days earlier."
    )
    arguments = parser.parse_args()
    prices = read_series([arguments.prices], SeriesKind.PRICE, ReadOptions())
    loads = read_series(arguments.loads, SeriesKind.LOAD, ReadOptions())
    sites, *other_sites = create_scenario(prices, loads, seed=0).list_operator_sites(643)
    state, random = create_initial_state(LAYOUT), SecureRandom(bytes(32))
    gradient = compute_gradient(
        LAYOUT, state.parameters, sites, SITE_WINDOW_COUNT, CLIP_NORM, random, compute_gradient_sum
    )
    first_round = 30 * ROUNDS_PER_DAY * arguments.late
    for settings, days in (
        (PrivacySettings(budget_period="lifetime"), (1,)),
        (PrivacySettings(), (1, 30, 91)),
    ):
        schedule = PrivacySchedule(settings, 0, 300)
        members = [
            SimulatedOperator([], schedule, compute_gradient_sum, str(index))
            for index in range(OPERATOR_COUNT)
        ]
        members[0].set_history(sites, first_round - 1)
        for member, history in zip(members[1:], other_sites * arguments.late, strict=False):
            member.set_history(history, -1)
        total, exposed_total, exposed_count = np.zeros_like(gradient), np.zeros_like(gradient), 0
        for number in range(first_round, first_round + max(days) * ROUNDS_PER_DAY):
            if has_eligible_sites(members[0], number):
                updates = [*filter(None, (each.compute_update(state, number) for each in members))]
                reports = dict(enumerate(updates))
                for index, member in enumerate(members):
                    member.quorum.record_manifest(number, reports, len(members), index)
                is_decrypted = is_sum_decryptable(updates, len(members))
                if is_decrypted and not has_eligible_sites(members[1], number):
                    update_sum = np.sum([update.values for update in updates], axis=0)
                    total += update_sum
                    if not is_gradient_withheld(updates[0].activity):
                        exposed_total += update_sum
                        exposed_count += 1
            if (day := (number + 1 - first_round) / ROUNDS_PER_DAY) in days:
                # An observer can tell which sums have gradients, and averages only those.
                observed = exposed_total if exposed_count else total
                cosine = select_output_layers(observed) @ select_output_layers(gradient)
                print(
                    f"{settings.budget_period}, day {day:g}: cosine {cosine:.2f}, "
                    f"{exposed_count} sums with only its gradient",
                    flush=True,
                )


if __name__ == "__main__":
    main()
