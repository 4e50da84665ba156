"""`cerise policy score`: score the published model on an operator's own sites."""

from pathlib import Path

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cli.data import add_store_options
from cerise.config.alliance import load_alliance
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, StorageError


@click.command("score")
@add_store_options
@click.option(
    "--model",
    "model_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A file from `cerise model export --kind inference`. Default: the latest model.",
)
@format_option
def score_model(directory: NodeDirectory, model_path: Path | None) -> None:
    """Score the published model on the last 28 days of an operator's own sites.

    The readings and the result stay on this machine.
    """
    from threadpoolctl import threadpool_limits

    from cerise.learning.forecast import load_policy
    from cerise.learning.quality import measure_quality
    from cerise.rounds.blocking import call_aggregators

    if model_path is None:
        data = call_aggregators(directory.path, lambda c: c.fetch_model(None, "inference"))[2]
    else:
        data = model_path.read_bytes()
        try:
            load_policy(data)
        except StorageError as error:
            raise InputError(
                f"{model_path}: {error}; create it with `cerise model export --kind inference`"
            ) from None
    policy = load_policy(data, load_alliance(directory.path).topology.privacy.unit)
    with threadpool_limits(1):
        quality = measure_quality(directory.data_directory, policy)
    if quality is None:
        raise InputError(
            "no site has 8 days of varying readings; add them with `cerise data import`"
        )
    rows = [
        ("The rule", "1.00"),
        ("Each site's own regression", f"{quality.regression_loss_ratio:.2f}"),
        ("The model", f"{quality.model_loss_ratio:.2f}"),
    ]
    print_result(
        quality,
        lambda: (
            f"{format_table(('FORECAST', 'MEDIAN RELATIVE LOSS'), rows)}\nThe model has the lowest "
            f"loss at {quality.improved_site_count} of {quality.site_count} sites."
        ),
    )
