"""Line listings of a ScriptedRegion."""

from cerise.protocol.control import ListLines
from cerise.reservations.node.line_reports import report_lines
from cerise.reservations.queries.curtailed_sites import CurtailedSites


def list_lines(region, sites=None, **fields):
    """Return the LineReport of a leader that has `sites`, by default of a new one."""
    sites = sites or CurtailedSites(region.machine, region)
    task = report_lines(region.machine, sites, ListLines(**fields))
    try:
        while True:
            assert not next(task), "a scripted region runs jobs at once"
    except StopIteration as stop:
        return stop.value
