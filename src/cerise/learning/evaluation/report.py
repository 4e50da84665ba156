"""The evaluation's result, over all seeds, and its plot."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import fmean

import msgspec

from cerise.errors import InputError
from cerise.learning.evaluation.scoring import Savings, compute_score

METHOD_LABELS = {
    "rule": "The rule",
    "site_local": "A site alone",
    "local": "One operator alone",
    "local_tuned": "One operator alone, blended at the site",
    "federated": "Federated",
    "federated_tuned": "Federated, blended at the site",
    "private": "Federated and private",
    "private_tuned": "Federated and private, blended at the site",
    "newcomer_rule": "14-day-old site: the rule",
    "newcomer_local": "14-day-old site: alone",
    "newcomer_federated": "14-day-old site: federated",
    "newcomer_private": "14-day-old site: federated and private",
}


class Scores(msgspec.Struct, frozen=True):
    """Percent of the perfect-foresight saving by method, with future prices hidden and known."""

    scores: dict[str, float]
    known_price_scores: dict[str, float]


def convert_to_scores(savings: Mapping[str, Savings]) -> Scores:
    return Scores(
        {name: round(compute_score(s.hidden, s.perfect), 2) for name, s in savings.items()},
        {name: round(compute_score(s.known, s.perfect), 2) for name, s in savings.items()},
    )


def average_scores(runs: Sequence[Scores]) -> Scores:
    return Scores(
        *(
            {name: round(fmean(table[name] for table in tables), 2) for name in METHOD_LABELS}
            for tables in ([run.scores for run in runs], [run.known_price_scores for run in runs])
        )
    )


def save_plot(runs: Sequence[Scores], title: str, path: Path) -> None:
    """Plot each method's mean score and each seed's. The suffix of `path` selects the format."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(11, 5), layout="constrained")
    figure.suptitle(title)
    panels = {
        "Future prices hidden": [run.scores for run in runs],
        "Future prices known": [run.known_price_scores for run in runs],
    }
    colors = ["#de3163" if "private" in name else "#64748b" for name in METHOD_LABELS]
    positions = [index + name.startswith("newcomer") for index, name in enumerate(METHOD_LABELS)]
    for axes, (name, tables) in zip(
        figure.subplots(1, 2, sharey=True), panels.items(), strict=True
    ):
        values = [[table[method] for method in METHOD_LABELS] for table in tables]
        means = list(map(fmean, zip(*values, strict=True)))
        for row in values:
            axes.scatter(row, positions, c=colors, marker="|", alpha=0.6)
        axes.scatter(means, positions, c=colors, zorder=3)
        for mean, position in zip(means, positions, strict=True):
            axes.text(mean, position - 0.3, f"{mean:.1f}", ha="center", fontsize=8)
        axes.set_yticks(positions, METHOD_LABELS.values())
        axes.set(title=name, xlabel="Share of the perfect-foresight saving (%)")
        axes.set_ylim(positions[-1] + 0.6, -1)
        axes.grid(alpha=0.25)
    try:
        figure.savefig(path, dpi=100)
    except OSError as error:
        raise InputError(f"{path}: cannot write the plot ({error.strerror})") from None
