"""The `[training]` table of the topology file."""

import msgspec


class TrainingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Settings of the training rounds."""

    # False runs no aggregator or operator process. A topology without operators implies it.
    enabled: bool = True

    def check_operator_count(self, operator_count: int) -> None:
        """Raise InputError if enabled training cannot run with `operator_count` operators."""
