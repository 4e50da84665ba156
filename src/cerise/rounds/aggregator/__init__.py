"""The aggregator process: a member of the round log, a chunk store and an adder of ciphertexts."""

from cerise.rounds.aggregator.server import run_aggregator

__all__ = ["run_aggregator"]
