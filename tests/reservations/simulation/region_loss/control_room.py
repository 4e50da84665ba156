"""The owners of the lines, and the readers of exports."""

import itertools
import math

from msgspec.structs import replace

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import SITE_INDEX_BITS
from tests.reservations.simulation.region_loss.record import CLOSURE, LIMIT, Change, Export
from tests.reservations.support import create_timed_id

_RETRY_SECONDS = 0.06


class ControlRoom:
    """Has at most one change of each setting under way, and may abandon it before it is applied."""

    def __init__(self, deployment, record):
        self._deployment, self._record = deployment, record
        self._simulation, self._generator = deployment.simulation, deployment.generator
        self._change_ids = itertools.count()
        self._busy_keys = set()
        self.open_count = 0
        # Called with the region of each applied change and each export.
        self.handle_result = lambda _region: None

    def change_setting(self, direction, subject, allowed_kw, repeat_probability=0.9):
        """Set a limit, a closure (0 or infinity) or the quota of the operator `subject`."""
        if (key := (direction, subject)) in self._busy_keys:
            return
        if subject == LIMIT:
            call = self._create_call(control.SetLimit, direction, limit_kw=allowed_kw, curtail=True)
        elif subject == CLOSURE:
            call = self._create_call(control.SetClosed, direction, closed=allowed_kw == 0)
        else:
            fields = {"quota_kw": None if allowed_kw == math.inf else allowed_kw}
            call = self._create_call(control.SetQuota, direction, operator_index=subject, **fields)
        self._busy_keys.add(key)
        self._record.changes[key].append(change := Change(call, allowed_kw, self._simulation.now))
        self._record.update_limit(direction)
        self._submit_change(change, repeat_probability, key)

    def declare_stopped(self, shift):
        """Disconnect the site of a revoked shift from one line or from all, and declare that."""
        route, site_key = shift.answers[-1].route, shift.site_key
        if self._generator.random() < 0.3:
            self._record.stop_site(site_key)
            call = self._create_call(control.AcknowledgeSite, route[0], site_key=site_key)
        else:
            direction = self._generator.choice(route)
            self._record.disconnect_site(site_key, direction)
            operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
            fields = {"operator_index": operator_index, "site_index": site_index}
            call = self._create_call(control.AttestStopped, direction, **fields)
        self._record.declarations.append(change := Change(call, math.inf, self._simulation.now))
        self._submit_change(change, 0.9)

    def confirm_direction(self, report):
        fields = {"recovery_epoch": report.recovery_epoch}
        call = self._create_call(control.ConfirmLimits, report.direction, **fields)
        self._submit_change(Change(call, math.inf, self._simulation.now), 1)

    def read_export(self, region, call, results, repeat_probability=0.5):
        """Append an Export with every page of `call` to `results`, unless it is unavailable."""
        self.open_count += 1
        self._start_export(region, call, results, repeat_probability)

    def _create_call(self, call_type, direction, **fields):
        change_id = create_timed_id(self._simulation.get_true_time_ms(), next(self._change_ids))
        if (name := self._record.sink_names.get(direction)) is not None:
            fields["caller_index"] = 0
            if call_type is control.SetLimit:
                call_type, fields["name"] = control.OfferSink, name
        return call_type(change_id=change_id, direction=direction, actor="", reason="", **fields)

    def _submit_change(self, change, repeat_probability, key=None):
        def send_call():
            call = replace(change.call)
            self._generator.choice(self._deployment.gateways[region]).call(call, handle_result)

        def handle_result(result):
            assert not isinstance(result, InputError), f"{change.call} is invalid: {result}"
            is_applied = not isinstance(result, UnavailableError) and result.status == "applied"
            if not is_applied and self._generator.random() < repeat_probability:
                self._simulation.call_later(_RETRY_SECONDS, send_call)
                return
            self.open_count -= 1
            self._busy_keys.discard(key)
            if is_applied:
                change.applied_seconds = self._simulation.now
                self._record.counts[f"applied_{type(change.call).__name__}"] += 1
                self._record.update_limit(change.call.direction)
                self.handle_result(region)

        region = self._record.counter_regions[change.call.direction]
        self.open_count += 1
        send_call()

    def _start_export(self, region, call, results, repeat_probability):
        def read_page(page_call):
            groups.add(gateway.group)
            gateway.call(page_call, handle_page)

        def handle_page(page):
            assert not isinstance(page, InputError), f"{call} is invalid: {page}"
            if isinstance(page, UnavailableError):
                if self._generator.random() < repeat_probability:
                    arguments = region, call, results, repeat_probability
                    self._simulation.call_later(_RETRY_SECONDS, self._start_export, *arguments)
                else:
                    self.open_count -= 1
                return
            pages.append(page)
            cursor = getattr(page, "next_interval", None) or getattr(page, "next_cursor", None)
            if cursor:
                read_page(replace(call, cursor=cursor))
                return
            self.open_count -= 1
            results.append(Export(region, call, time_ms, self._simulation.now, groups, pages))
            self.handle_result(region)

        gateway = self._generator.choice(self._deployment.gateways[region])
        time_ms, groups, pages = gateway.time_ms, set(), []
        read_page(replace(call))
