"""Decides which model a site may use: version order, the age limit and the rule after a start.

This module performs no I/O. journal/site-freshness.md gives the reasons for its rules.
"""

import itertools
import math
import secrets
from dataclasses import dataclass
from typing import Literal, get_args

from cerise.errors import UnavailableError
from cerise.learning.forecast import Policy
from cerise.rounds.distribution.protocol import MAX_MODEL_AGE_ROUNDS, Announcement
from cerise.rounds.schedule import RoundSchedule
from cerise.rounds.signing import Roster, Signed, VerificationError
from cerise.site.clock import Clocks, SchedulingClock, Source, are_agreed

# An exchange that spent longer in transit says too little about the operator's clock.
MAX_TRANSIT_PERIODS = 0.25
MIN_TRANSIT_LIMIT_SECONDS = 0.5
# How far the operator's clock may be behind the others for its confirmation to suffice.
_MAX_OPERATOR_LAG_PERIODS = 0.1
# A round may start by the operators' clocks just before it does by the site's.
_MAX_LEAD_ROUNDS = 1

FallbackReason = Literal["unconfirmed", "no_model", "stale"]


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
        self.schedule = schedule
        self._operator_index = operator_index
        self._clocks = clocks
        self.clock = SchedulingClock(clocks)
        self._start_boot_seconds = clocks.get_boot_seconds()
        self._model: Model | None = None
        # The operator's latest version when it first answered. The site may have used it before.
        self._min_version: int | None = None
        # The operator's offset at that answer, until it has been compared with the region's.
        self._confirming_offset_seconds: float | None = None
        # The highest offset of each source, and the highest `agreed` one, in the period before the
        # last model was installed and since then. Older values are dropped, so that a clock that
        # was far ahead, and that no two others outvote, costs two models instead of all of them.
        self._max_offsets: tuple[dict[str, float], dict[str, float]] = ({}, {})
        # The operator's latest offset, raised to the start of the round of its latest model.
        self._announced_offset_seconds = -math.inf

    @property
    def highest_version(self) -> int | None:
        """The version of the installed model, usable or not."""
        return None if self._model is None else self._model.version

    def get_time_seconds(self) -> float:
        """Return the Unix time by the wall clock or the last announcement, whichever is later."""
        announced_seconds = self._clocks.get_boot_seconds() + self._announced_offset_seconds
        return max(self._clocks.get_wall_seconds(), announced_seconds)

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
        period_seconds = self.schedule.period_seconds
        if transit_seconds > max(MAX_TRANSIT_PERIODS * period_seconds, MIN_TRANSIT_LIMIT_SECONDS):
            raise UnavailableError(f"the announcement was in transit for {transit_seconds:.1f} s")
        # Counting from the send overestimates the time, so a delay cannot make a model look fresh.
        clock_offset = announcement.request_time_ms / 1000 - challenge.sent_seconds
        self.clock.record_reading("operator", clock_offset, transit_seconds)
        self._announced_offset_seconds = offset_seconds = max(
            clock_offset,
            self.schedule.get_start_seconds(announcement.current_round) - boot_seconds,
        )
        self._record_offset("operator", offset_seconds)
        self._record_agreements(offsets := self.clock.read_offsets())
        version, max_offset = announcement.latest_version, max(offsets.values())
        is_first = self._min_version is None and version is not None
        if is_first and self._is_confirmed(version or 0, offset_seconds, max_offset):
            self._min_version = version
            has_log_time = "region" in self.clock.readings
            self._confirming_offset_seconds = None if has_log_time else offset_seconds
        return announcement

    def check_version(self, version: int) -> None:
        """Raise VerificationError unless `version` is newer, and its round can have started."""
        self._check_order(version)
        if version > (clock_round := self._compute_clock_round()) + _MAX_LEAD_ROUNDS:
            raise VerificationError(
                f"model version {version} is ahead of the current round, {clock_round}"
            )

    def is_version_newer(self, version: int) -> bool:
        """Return whether `install_model` would accept `version`."""
        return self._model is None or version > self._model.version

    def install_model(self, model: Model) -> None:
        """Switch to `model`, or raise VerificationError if its version is not higher."""
        self._check_order(model.version)
        self._model = model
        self._max_offsets = self._max_offsets[1], {}
        self._record_offset("operator", self._announced_offset_seconds)

    def select_model(self) -> Selection:
        """Return what a decision may use now.

        A model that was once too old returns only if two clocks outvote the one that showed that.
        """
        current_round, model = self._update_current_round(), self._model
        if self._min_version is None:
            return Selection(current_round, fallback_reason="unconfirmed")
        max_version = self._compute_clock_round() + _MAX_LEAD_ROUNDS
        if model is None or not self._min_version <= model.version <= max_version:
            return Selection(current_round, fallback_reason="no_model")
        if current_round - model.version > MAX_MODEL_AGE_ROUNDS:
            return Selection(current_round, fallback_reason="stale")
        return Selection(max(current_round, model.version), model)

    def _check_order(self, version: int) -> None:
        if not self.is_version_newer(version):
            raise VerificationError(
                f"got model version {version}, which is not above version {self.highest_version}"
            )

    def _is_confirmed(self, version: int, operator_offset: float, other_offset: float) -> bool:
        """Return whether no earlier process can have used a version above `version`.

        An operator of release 0.5.0 decides that by its clock, so a clock that is ahead must agree.
        """
        start_round = self.schedule.get_round_number(self._start_boot_seconds + other_offset)
        max_lag_seconds = _MAX_OPERATOR_LAG_PERIODS * self.schedule.period_seconds
        return other_offset - operator_offset <= max_lag_seconds or version >= start_round

    def _compute_clock_round(self) -> int:
        """Return the round of the latest clock. Unlike an announced round, no model raises it."""
        offsets = [each.offset_seconds for each in self.clock.readings.values()]
        offset_seconds = max([self.clock.read_wall_offset(), *offsets])
        return self.schedule.get_round_number(self._clocks.get_boot_seconds() + offset_seconds)

    def _record_offset(self, name: str, offset_seconds: float) -> None:
        maxima = self._max_offsets[1]
        maxima[name] = max(offset_seconds, maxima.get(name, -math.inf))

    def _record_agreements(self, offsets: dict[Source, float]) -> None:
        """Remember what two sources agree on, and forget what the third has shown."""
        for pair in itertools.combinations(offsets, 2):
            first, second = (offsets[each] for each in pair)
            if are_agreed(first, second):
                self._record_offset("agreed", max(first, second))
                for maxima, source in itertools.product(self._max_offsets, get_args(Source)):
                    if source not in pair:
                        maxima.pop(source, None)

    def _update_current_round(self) -> int:
        """Take in the clocks' present readings, and return the latest round that it can be."""
        offsets = self.clock.read_offsets()
        for source, offset_seconds in offsets.items():
            self._record_offset(source, offset_seconds)
        self._record_agreements(offsets)
        if "region" in offsets and (operator_offset := self._confirming_offset_seconds) is not None:
            self._confirming_offset_seconds = None
            if not self._is_confirmed(self._min_version or 0, operator_offset, offsets["region"]):
                self._min_version = None
        offset_seconds = max(max(each.values()) for each in (offsets, *self._max_offsets) if each)
        return self.schedule.get_round_number(self._clocks.get_boot_seconds() + offset_seconds)
