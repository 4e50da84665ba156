"""`cerise policy budget`: show the privacy budget."""

import time

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cli.data import add_store_options
from cerise.config.alliance import load_alliance
from cerise.config.layout import NodeDirectory


@click.command("budget")
@add_store_options
@format_option
def show_budget(directory: NodeDirectory) -> None:
    """Show how much of their privacy budget an operator's meter readings have used."""
    from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
    from cerise.learning.privacy.budget import compute_budget, estimate_site_epsilon
    from cerise.learning.privacy.eligibility import PrivacySchedule
    from cerise.learning.privacy.ledger import load_ledger
    from cerise.rounds.schedule import create_schedule

    alliance = load_alliance(directory.path)
    rounds = create_schedule(alliance)
    ledger = load_ledger(directory.data_directory)
    schedule = (
        ledger.schedule
        if ledger
        else PrivacySchedule(
            alliance.topology.privacy, rounds.start_time_seconds, rounds.period_seconds
        )
    )
    settings, last_round = schedule.settings, ledger.last_round if ledger else None
    round_number = max(rounds.get_round_number(time.time()), last_round or 0)
    meters = HistoryStore(directory.data_directory / DIRECTORY_NAME).list_training_meters()
    cohorts = compute_budget(meters, schedule, round_number)
    is_private = settings.unit != "none"
    epsilon_spent = max((c.epsilon_spent for c in cohorts), default=0.0) if is_private else None
    site_epsilon, note = epsilon_spent, ""
    if settings.unit == "block" and cohorts:
        site_epsilon = estimate_site_epsilon(meters, schedule, round_number)
        note = f"The longest site's blocks together have spent about epsilon {site_epsilon:.1f}.\n"

    def render_text() -> str:
        if epsilon_spent is None:
            return 'Differential privacy is off (unit = "none"): no budget limits the updates.'
        rows = [
            (
                cohort.origin,
                cohort.state,
                cohort.unit_count,
                f"{cohort.charged_round_count} of {cohort.lifetime_round_count}",
                f"{cohort.epsilon_spent:.2f}",
            )
            for cohort in cohorts
        ]
        header = ("ORIGIN", "STATE", f"{settings.unit.upper()}S", "ROUNDS", "EPSILON")
        return (
            f"By round {round_number}, no {settings.unit} has spent more than epsilon "
            f"{epsilon_spent:.2f} of {settings.epsilon:g} (delta {settings.delta:g}).\n"
            + note
            + (format_table(header, rows) if rows else "The history has no complete 8-day block.")
        )

    document = {
        "unit": settings.unit,
        "epsilon": settings.epsilon if is_private else None,
        "delta": settings.delta if is_private else None,
        "epsilon_spent": epsilon_spent,
        "site_epsilon_spent": site_epsilon,
        "round": round_number,
        "last_charged_round": last_round,
        "site_count": len(meters),
        "cohorts": cohorts,
    }
    print_result(document, render_text)
