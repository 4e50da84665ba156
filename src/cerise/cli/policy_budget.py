"""`cerise policy budget` and `cerise policy opt-in`."""

import math
import time
from typing import TYPE_CHECKING

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cli.data import add_store_options
from cerise.config.alliance import load_alliance
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError
from cerise.files import write_file_atomically

if TYPE_CHECKING:
    from cerise.learning.privacy.eligibility import PrivacySchedule

_PROJECTED_YEARS = (1, 2, 5, 10)


def _project_epsilon(schedule: "PrivacySchedule") -> dict[int, float]:
    """Return the epsilon of a site that starts from now on, by the years since its start."""
    from cerise.learning.privacy.budget import compute_site_epsilon
    from cerise.learning.privacy.site_rounds import YEAR_SECONDS

    if (first_round := schedule.common_start_round) is None:
        return {}
    year_round_count = math.ceil(YEAR_SECONDS / schedule.period_seconds)
    return {
        years: compute_site_epsilon(
            schedule, first_round, first_round + years * year_round_count - 1
        )
        for years in _PROJECTED_YEARS
    }


def _format_projection(epsilon_by_year: dict[int, float]) -> str:
    values = ", ".join(f"{epsilon:.2f}" for epsilon in epsilon_by_year.values())
    return f"After {', '.join(map(str, epsilon_by_year))} years, a site has spent {values}."


@click.command("opt-in")
@add_store_options
@click.option("--preview", is_flag=True, help="Only show what it would spend.")
@format_option
def opt_in(directory: NodeDirectory, preview: bool) -> None:
    """Let this operator's sites go on training, beyond the lifetime budget of an older alliance.

    It cannot be undone.
    """
    from msgspec.structs import replace

    from cerise.learning.privacy.ledger import get_opt_in_path
    from cerise.rounds.schedule import create_privacy_schedule

    schedule = create_privacy_schedule(load_alliance(directory.path))
    settings = schedule.settings
    if not settings.has_lifetime_budget:
        raise InputError("this alliance has no lifetime budget, so its sites need no opt-in")
    epsilon_by_year = _project_epsilon(replace(schedule, opt_in_round=0))
    if not preview:
        path = get_opt_in_path(directory.data_directory)
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(path, b"")
    outcome = "Nothing was changed." if preview else "The sites join from the next round on."
    print_result(
        {"opted_in": not preview, "epsilon_by_year": epsilon_by_year},
        lambda: f"{_format_projection(epsilon_by_year)} {outcome}",
    )


@click.command("budget")
@add_store_options
@format_option
def show_budget(directory: NodeDirectory) -> None:
    """Show how much of their privacy budget an operator's meter readings have used."""
    from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
    from cerise.learning.privacy.accounts import enter_sites, load_fleet
    from cerise.learning.privacy.conversion import convert_schedule
    from cerise.learning.privacy.eligibility import PrivacySchedule
    from cerise.learning.privacy.ledger import is_ledger_outdated, load_ledger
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
    store = HistoryStore(directory.data_directory / DIRECTORY_NAME)
    is_converted = settings.unit != "block" or schedule.conversion_round is not None
    fleet = load_fleet(store, schedule)
    # An older ledger lacks the entries that the next round adds.
    schedule = enter_sites(convert_schedule(schedule, round_number), round_number, fleet)
    has_ledger_copy = settings.has_site_ledger and alliance.topology.training.trainer == "policy"
    is_outdated = has_ledger_copy and is_ledger_outdated(directory.data_directory)
    cohorts = [] if is_outdated else fleet.compute_budget(schedule, round_number)
    is_private, epsilon_spent = settings.unit != "none", None
    if is_private and not is_outdated:
        epsilon_spent = max((cohort.epsilon_spent for cohort in cohorts), default=0.0)
    epsilon_by_year, note = _project_epsilon(schedule), ""
    if epsilon_by_year:
        note = f"Training goes on. {_format_projection(epsilon_by_year)}\n"
    if settings.unit == "block":
        start = "the conversion" if is_converted else "`cerise member activate`"
        note += (
            f"Blocks no longer train, and each has spent at most epsilon {settings.epsilon:g}. "
            f"A site trains once it has 30 days of readings from after {start}.\n"
        )
    if fleet.unregistered_count:
        note += (
            f"{fleet.unregistered_count} unconfirmed meters do not train; register them with "
            "`cerise data confirm`.\n"
        )

    def render_text() -> str:
        if is_outdated:
            return (
                "The spent budget is unknown until the running operator has obtained its current "
                "ledger in a training round."
            )
        if epsilon_spent is None:
            return 'Differential privacy is off (unit = "none"): no budget limits the updates.'
        rows = [
            (
                cohort.origin,
                cohort.state,
                cohort.unit_count,
                cohort.charged_round_count
                if cohort.lifetime_round_count is None
                else f"{cohort.charged_round_count} of {cohort.lifetime_round_count}",
                f"{cohort.epsilon_spent:.2f}",
            )
            for cohort in cohorts
            if cohort.unit_count
        ]
        header = ("ORIGIN", "STATE", "SITES", "ROUNDS", "EPSILON")
        limit = "" if epsilon_by_year else f" of {settings.epsilon:g}"
        return (
            f"By round {round_number}, no {settings.unit} has spent more than epsilon "
            f"{epsilon_spent:.2f}{limit} (delta {settings.delta:g}).\n"
            + note
            + (format_table(header, rows) if rows else "No site has enough readings.")
        )

    document = {
        "unit": settings.unit,
        "epsilon": settings.epsilon if is_private else None,
        "delta": settings.delta if is_private else None,
        "epsilon_spent": epsilon_spent,
        "site_epsilon_spent": None if settings.unit == "block" else epsilon_spent,
        "is_ledger_outdated": is_outdated,
        "round": round_number,
        "last_charged_round": last_round,
        "site_count": sum(bool(site.spans) for site in fleet.sites),
        "unconfirmed_count": fleet.unregistered_count,
        "site_capacity": fleet.site_capacity,
        "epsilon_by_year": epsilon_by_year,
        "cohorts": cohorts,
    }
    print_result(document, render_text)
