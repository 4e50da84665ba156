"""`cerise model checkpoints` and `cerise model restore`."""

import time
from typing import TYPE_CHECKING

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cli.data import add_store_options
from cerise.config.alliance import load_alliance
from cerise.config.layout import NodeDirectory
from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import THRESHOLD

if TYPE_CHECKING:
    from cerise.rounds.operator.checkpoints import CheckpointStore


def _open_store(directory: NodeDirectory) -> "CheckpointStore":
    from cerise.learning.model.layout import ModelLayout
    from cerise.rounds.operator.checkpoints import CheckpointStore

    hidden_width = load_alliance(directory.path).topology.training.hidden_width
    return CheckpointStore(directory.data_directory, ModelLayout(hidden_width))


@click.command("checkpoints")
@add_store_options
@format_option
def list_checkpoints(directory: NodeDirectory) -> None:
    """List the earlier models that an operator keeps, and score them on its own sites."""
    from threadpoolctl import threadpool_limits

    from cerise.rounds.operator.quality_monitor import ModelScorer

    alliance, store = load_alliance(directory.path), _open_store(directory)
    schedule, checkpoints = create_schedule(alliance), store.list_checkpoints()
    with threadpool_limits(1):
        scorer = ModelScorer(directory.data_directory, alliance.topology.privacy.unit)
        rows = [
            {
                "round_number": each.round_number,
                "time": format_time(schedule.get_start_seconds(each.round_number)),
                "digest": each.digest.hex(),
                "loss_ratio": scorer.score_checkpoint(store, each),
            }
            for each in checkpoints
        ]
    cells = [
        (number, start, str(digest)[:12], None if ratio is None else f"{ratio:.3f}")
        for number, start, digest, ratio in (row.values() for row in rows)
    ]
    header = ("ROUND", "TIME", "MODEL", "LOSS OVER THE RULE'S")
    print_result(
        {"checkpoints": rows},
        lambda: (
            format_table(header, cells) if rows else "No checkpoint: the model has not learned."
        ),
    )


@click.command("restore")
@click.argument("round_number", metavar="[ROUND]", type=click.IntRange(0), required=False)
@click.option("--initial", is_flag=True, help="Vote for the untrained model.")
@click.option("--cancel", is_flag=True, help="Withdraw the vote.")
@add_store_options
@format_option
def vote_for_checkpoint(
    round_number: int | None, initial: bool, cancel: bool, directory: NodeDirectory
) -> None:
    """Vote to continue from the checkpoint of ROUND. It takes 10 operators' votes."""
    from cerise.rounds.operator.checkpoints import VOTE_ROUND_COUNT, Vote

    if (round_number is not None) + initial + cancel != 1:
        raise InputError("pass one of ROUND, --initial and --cancel")
    store = _open_store(directory)
    if cancel:
        store.set_vote(None)
        print_result({"digest": None, "last_round": None}, lambda: "This operator does not vote.")
        return
    digest_by_round = {each.round_number: each.digest for each in store.list_checkpoints()}
    if round_number is None:
        digest = store.compute_initial_digest()
    elif round_number in digest_by_round:
        digest = digest_by_round[round_number]
    else:
        raise InputError(
            f"this operator has no checkpoint of round={round_number}; "
            "see `cerise model checkpoints`"
        )
    store.load_state(digest)
    clock_round = create_schedule(load_alliance(directory.path)).get_round_number(time.time())
    vote = Vote(digest, clock_round + VOTE_ROUND_COUNT)
    store.set_vote(vote)
    print_result(
        {"digest": digest.hex(), "last_round": vote.last_round},
        lambda: (
            f"This operator votes for model {digest.hex()[:12]} until round {vote.last_round}. The "
            f"first round with {THRESHOLD} such votes publishes it; see `cerise round list`."
        ),
    )
