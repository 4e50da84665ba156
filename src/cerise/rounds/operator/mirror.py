"""An operator's copy of the round log."""

import asyncio

import structlog

from cerise.concurrency import ChangeSignal
from cerise.errors import CeriseError
from cerise.rounds import protocol
from cerise.rounds.certificates import ModelStatement, verify_model_certificate
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.signing import Certificate, Roster, VerificationError

_RETRY_SECONDS = 1.0
_logger = structlog.get_logger(__name__)


class LogMirror:
    """Follows the leader. `latest_model` is verified and never goes back; `view` is untrusted."""

    def __init__(self, links: AggregatorLinks, roster: Roster) -> None:
        self.roster = roster
        self.view = protocol.View()
        self.latest_model: tuple[Certificate, ModelStatement] | None = None
        # Whether the view's certificate is invalid, as after the departure of most of its signers.
        self.has_invalid_certificate = False
        self.changes = ChangeSignal()
        self._links = links

    def find_active(self, round_number: int) -> ActiveRound | None:
        """Return the round if it is open and unfinished."""
        active = self.view.active
        return active if active and active.summary.round_number == round_number else None

    def adopt_model(self, certificate: Certificate, statement: ModelStatement) -> None:
        """Make a verified model the latest, unless a later one is known."""
        if self.latest_model is None or statement.round_number > self.latest_model[1].round_number:
            self.latest_model = (certificate, statement)

    async def follow_log(self) -> None:
        """Run for ever."""
        while True:
            try:
                call = protocol.Watch(self.view.version)
                self._adopt_view(await self._links.call_leader(call, protocol.View))
            except CeriseError as error:
                _logger.warning("cannot follow the round log", reason=str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    def _adopt_view(self, view: protocol.View) -> None:
        certificate, known = view.latest_certificate, self.latest_model
        is_invalid = False
        if certificate is not None and (known is None or certificate != known[0]):
            try:
                statement = verify_model_certificate(certificate, self.roster)
            except VerificationError as error:
                is_invalid = True
                if not self.has_invalid_certificate:
                    _logger.error(
                        "the round log's latest model is invalid",
                        reason=str(error),
                        correction="if rounds abort, vote with `cerise model restore`",
                    )
            else:
                self.adopt_model(certificate, statement)
        self.has_invalid_certificate = is_invalid
        self.view = view
        self.changes.notify_waiters()
