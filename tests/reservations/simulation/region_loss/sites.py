"""Sites that run a shift from its `accepted` until they stop it, and may give up on a request."""

from cerise.protocol.codes import SITE_INDEX_BITS, Kind, Reason, Status
from tests.reservations.simulation.region_loss.record import RecordedShift
from tests.reservations.support import create_request

OPERATOR_COUNT = 2
_RETRY_SECONDS = 0.15
_RETRYABLE_REASONS = (
    Reason.OVERLOADED,
    Reason.REBUILDING,
    Reason.NO_LEADER,
    Reason.REGION_UNREACHABLE,
)


class Sites:
    """Each chain of replacements has its own site."""

    def __init__(self, deployment, record):
        self._deployment, self._record = deployment, record
        self._simulation, self._generator = deployment.simulation, deployment.generator
        # The operations that are unanswered, or will be repeated.
        self.open_count = 0
        # Called with each shift and its new answer.
        self.handle_answer = lambda _shift, _answer: None
        # Called with a revoked shift whose site does not react.
        self.handle_silent_site = lambda _shift: None

    def create_shift(
        self, source, destination, power_kw, start_interval, base=None, sink=None, **options
    ):
        generator, shifts = self._generator, self._record.shifts
        site_key = generator.randrange(OPERATOR_COUNT) << SITE_INDEX_BITS | len(shifts) + 1
        request = create_request(
            self._simulation.get_true_time_ms(),
            destination,
            power_kw,
            start_interval,
            id_low=generator.getrandbits(64),
            replaces=base and base.request,
            site_key=base.site_key if base else site_key,
            sink=self._record.sink_names.get(sink),
            **options,
        )
        shift = RecordedShift(source, request, self._simulation.now, base=base, sink=sink)
        shift.attested_directions.update(base.attested_directions if base else ())
        shifts[shift.id_low] = shift
        return shift

    def submit(self, shift, kind=Kind.RESERVE, repeat_probability=0.7):
        """Send an operation. Without an answer, repeat it through any gateway or give up."""
        if kind in (Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION):
            self._record.stop_load(shift)
        if kind == Kind.CANCEL:
            shift.cancellation_seconds = min(shift.cancellation_seconds, self._simulation.now)
        self.open_count += 1
        self._send_operation(shift, kind, repeat_probability)

    def handle_revocation(self, id_low, answer):
        self._record_answer(self._record.shifts[id_low], answer)

    def _send_operation(self, shift, kind, repeat_probability):
        def finish_attempt(answer):
            self._record.attempts.append((shift, group, sent_seconds, self._simulation.now))
            self._finish_attempt(shift, kind, repeat_probability, answer)

        gateway = self._generator.choice(self._deployment.gateways[shift.source])
        group, sent_seconds = gateway.group, self._simulation.now
        gateway.submit(shift, kind, finish_attempt)

    def _finish_attempt(self, shift, kind, repeat_probability, answer):
        if answer is None:
            self._record.counts["unknown_answers"] += 1
        else:
            self._record_answer(shift, answer)
        is_unanswered = answer is None or (
            answer.status == Status.REJECTED and answer.reason in _RETRYABLE_REASONS
        )
        if is_unanswered and self._generator.random() < repeat_probability:
            arguments = shift, kind, repeat_probability
            self._simulation.call_later(_RETRY_SECONDS, self._send_operation, *arguments)
        else:
            self.open_count -= 1

    def _record_answer(self, shift, answer):
        # A shift whose revocation was lost can be revoked again.
        is_new = shift.last_status == Status.ACCEPTED or shift.find_answer(Status.REVOKED) is None
        is_revoked = answer.is_unacknowledged and is_new
        shift.answers.append(answer)
        shift.last_status = answer.status
        if answer.status == Status.ACCEPTED:
            self._record.start_load(shift, answer)
        elif is_revoked and answer.reason == Reason.CURTAILED and self._generator.random() < 0.4:
            self.handle_silent_site(shift)
        elif is_revoked:
            delay_seconds = self._generator.choice([0.0, 0.02, 0.3])
            self._simulation.call_later(
                delay_seconds, self.submit, shift, Kind.ACKNOWLEDGE_REVOCATION, 0.9
            )
        self.handle_answer(shift, answer)
