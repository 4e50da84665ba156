"""Decides which model a site may use: version order, the age limit and the rule after a start.

This module performs no I/O. journal/site-freshness.md gives the reasons for its rules.
"""

import math
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from cerise.errors import UnavailableError
from cerise.learning.forecast import Policy
from cerise.rounds.distribution.protocol import MAX_MODEL_AGE_ROUNDS, Announcement
from cerise.rounds.schedule import RoundSchedule
from cerise.rounds.signing import Roster, Signed, VerificationError

# An exchange that spent longer in transit says too little about the operator's clock.
MAX_TRANSIT_PERIODS = 0.25
MIN_TRANSIT_LIMIT_SECONDS = 0.5
# An operator answers every 30 s, so an older announcement may predate a correction of its clock.
_MAX_ANNOUNCEMENT_AGE_SECONDS = 120.0
# How far the operator's clock may be behind the site's for its confirmation to suffice.
_MAX_OPERATOR_LAG_PERIODS = 0.1

FallbackReason = Literal["unconfirmed", "no_model", "stale"]


def get_boot_seconds() -> float:
    """Return a clock that cannot be set and, unlike `time.monotonic`, counts suspended time."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@dataclass(frozen=True)
class Clocks:
    """A site's two sources of time."""

    get_wall_seconds: Callable[[], float] = time.time
    get_boot_seconds: Callable[[], float] = get_boot_seconds


@dataclass(frozen=True)
class Model:
    """A model whose certificate and content were verified. `version` is its round."""

    version: int
    policy: Policy


@dataclass(frozen=True)
class Selection:
    """What one decision may use: `model`, or the local policy for `fallback_reason`."""

    current_round: int
    model: Model | None = None
    fallback_reason: FallbackReason | None = None


@dataclass(frozen=True)
class Challenge:
    """A nonce, and the boot-clock time just before it was sent."""

    nonce: str
    sent_seconds: float


class FreshnessGuard:
    """Holds a site's highest model. Create a new one at every start."""

    def __init__(self, schedule: RoundSchedule, operator_index: int, clocks: Clocks) -> None:
        self._schedule = schedule
        self._operator_index = operator_index
        self._clocks = clocks
        self._start_boot_seconds = clocks.get_boot_seconds()
        self._model: Model | None = None
        # The operator's latest version when it first answered. The site may have used it before.
        self._min_version: int | None = None
        # Unix time less boot time: the highest that any source has implied since the last model
        # was installed, and in the period before that. Older values are dropped, so that a clock
        # that was once far ahead costs two models instead of all of them.
        self._offset_seconds = self._previous_offset_seconds = -math.inf
        self._announced_offset_seconds = self._announcement_boot_seconds = -math.inf

    @property
    def highest_version(self) -> int | None:
        """The version of the installed model, usable or not."""
        return None if self._model is None else self._model.version

    def get_time_seconds(self) -> float:
        """Return the Unix time by the wall clock or the last announcement, whichever is later."""
        announced_seconds = self._clocks.get_boot_seconds() + self._announced_offset_seconds
        return max(self._clocks.get_wall_seconds(), announced_seconds)

    def get_operator_offset(self) -> float | None:
        """Return the operator's Unix time less boot time, if it has announced that recently."""
        age_seconds = self._clocks.get_boot_seconds() - self._announcement_boot_seconds
        is_recent = age_seconds <= _MAX_ANNOUNCEMENT_AGE_SECONDS
        return self._announced_offset_seconds if is_recent else None

    def create_challenge(self) -> Challenge:
        """Return a challenge for one request. Call it just before sending."""
        return Challenge(secrets.token_hex(16), self._clocks.get_boot_seconds())

    def accept_announcement(
        self, challenge: Challenge, signed: Signed, roster: Roster
    ) -> Announcement:
        """Verify and apply the answer to `challenge`, or raise and change nothing."""
        boot_seconds = self._clocks.get_boot_seconds()
        announcement = roster.verify_signed(signed, Announcement)
        if signed.operator_index != self._operator_index or announcement.nonce != challenge.nonce:
            raise VerificationError(
                f"the announcement is not operator {self._operator_index}'s answer to this nonce"
            )
        transit_seconds = boot_seconds - challenge.sent_seconds - announcement.held_ms / 1000
        period_seconds = self._schedule.period_seconds
        if transit_seconds > max(MAX_TRANSIT_PERIODS * period_seconds, MIN_TRANSIT_LIMIT_SECONDS):
            raise UnavailableError(f"the announcement was in transit for {transit_seconds:.1f} s")
        # Counting from the send overestimates the time, so a delay cannot make a model look fresh.
        self._announced_offset_seconds = max(
            announcement.request_time_ms / 1000 - challenge.sent_seconds,
            self._schedule.get_start_seconds(announcement.current_round) - boot_seconds,
        )
        self._offset_seconds = max(self._offset_seconds, self._announced_offset_seconds)
        self._announcement_boot_seconds = boot_seconds
        version = announcement.latest_version
        if self._min_version is None and version is not None and self._is_confirmed(version):
            self._min_version = version
        return announcement

    def _is_confirmed(self, latest_version: int) -> bool:
        """Return whether no earlier process can have used a version above `latest_version`.

        The operator decides that by its clock. If that is behind, the site's clock must agree.
        """
        offset_seconds = self._clocks.get_wall_seconds() - self._clocks.get_boot_seconds()
        lag_seconds = offset_seconds - self._announced_offset_seconds
        start_round = self._schedule.get_round_number(self._start_boot_seconds + offset_seconds)
        max_lag_seconds = _MAX_OPERATOR_LAG_PERIODS * self._schedule.period_seconds
        return lag_seconds <= max_lag_seconds or latest_version >= start_round

    def is_version_newer(self, version: int) -> bool:
        """Return whether `install_model` would accept `version`."""
        return self._model is None or version > self._model.version

    def install_model(self, model: Model) -> None:
        """Switch to `model`, or raise VerificationError if its version is not higher."""
        if not self.is_version_newer(model.version):
            raise VerificationError(
                f"model version {model.version} is not above version {self.highest_version}"
            )
        self._model = model
        self._previous_offset_seconds = self._offset_seconds
        self._offset_seconds = self._announced_offset_seconds

    def select_model(self) -> Selection:
        """Return what a decision may use now. A model that was once too old never returns."""
        # Reading the wall clock first makes a pause between the two reads harmless.
        wall_seconds, boot_seconds = (
            self._clocks.get_wall_seconds(),
            self._clocks.get_boot_seconds(),
        )
        self._offset_seconds = max(self._offset_seconds, wall_seconds - boot_seconds)
        offset_seconds = max(self._offset_seconds, self._previous_offset_seconds)
        current_round = self._schedule.get_round_number(boot_seconds + offset_seconds)
        model = self._model
        if self._min_version is None:
            return Selection(current_round, fallback_reason="unconfirmed")
        if model is None or model.version < self._min_version:
            return Selection(current_round, fallback_reason="no_model")
        if current_round - model.version > MAX_MODEL_AGE_ROUNDS:
            return Selection(current_round, fallback_reason="stale")
        return Selection(max(current_round, model.version), model)
