"""Loading the schedules of several regions while one of them fails."""

import asyncio

from cerise.client import line_changes
from cerise.client.line_changes import load_limit_file
from cerise.errors import UnavailableError
from cerise.protocol.changes import ScheduleChange
from cerise.protocol.lines import LineChangeResult
from tests.reservations.support import create_alliance

LINE_COUNT = 20


class ScriptedClient:
    timeout_seconds = 60

    def __init__(self, get_result):
        self._get_result, self.calls = get_result, []

    async def change_line(self, line, source, change):
        self.calls.append((line, source, change.preview))
        await asyncio.sleep(0)
        status, stored = self._get_result(source, change)
        return LineChangeResult(line, source, "", status, change.preview, [], stored=stored)

    def load_schedules(self):
        topology = create_alliance([(0, 1)] * LINE_COUNT).topology
        schedules = {each: ScheduleChange(steps=[]) for each in range(2 * LINE_COUNT)}
        load = load_limit_file(lambda _: schedules, lambda: topology, lambda _: self)
        return asyncio.run(load)[0]


def test_unavailable_region_delays_the_others_by_one_timeout_and_gets_no_change():
    def get_result(source, _change):
        if source == "region0":
            raise UnavailableError("no leader")
        return "applied", True

    client = ScriptedClient(get_result)
    result = client.load_schedules()

    assert (result.status, list(result.unavailable_regions)) == ("pending", ["region0"])
    assert [(x.source, x.preview) for x in result.directions] == [("region1", False)] * LINE_COUNT
    previews = [is_preview for _, source, is_preview in client.calls if source == "region0"]
    assert all(previews) and len(previews) < LINE_COUNT // 2


def test_region_that_fails_after_its_preview_reports_no_preview_as_a_result():
    def get_result(source, change):
        if source == "region0" and not change.preview:
            raise UnavailableError("no leader")
        return "applied", True

    result = ScriptedClient(get_result).load_schedules()

    assert (result.status, {x.source for x in result.directions}) == ("pending", {"region1"})


def test_schedule_is_repeated_until_it_is_stored(monkeypatch):
    monkeypatch.setattr(line_changes, "POLL_SECONDS", 0)

    def get_result(_source, change):
        is_first = not change.preview and change.change_id not in committed_ids
        committed_ids.update([change.change_id] * (not change.preview))
        return ("pending", False) if is_first else ("applied", True)

    committed_ids = set()
    assert ScriptedClient(get_result).load_schedules().status == "applied"
