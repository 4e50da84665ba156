"""The operator process: it trains, encrypts, holds a key share and serves models to its sites."""

from cerise.rounds.operator.process import run_operator

__all__ = ["run_operator"]
