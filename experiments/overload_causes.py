"""Runs benchmarks/overload.py, and prints what the sites received and who used the cores.

Usage: python -m experiments.overload_causes OPTIONS. See journal/sustained-overload.md.

Rates are in hundreds a second, by the time of the answer. `ok` are the gateways' decisions, `shed`
their rejections, `lead` the leader's and `unk` the answers that are not final, each for
cancellations/others. Cores are in hundredths, and `gen` is the busiest load generator.
`usual` is the median and the highest of the gateways' usual latencies, in ms.
"""

import itertools
import re
import threading
import time
from pathlib import Path

import numpy as np

from benchmarks import overload
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.load.record import Action, Origin
from cerise.bench.resources import read_scheduler_seconds
from cerise.cluster.admin_client import fetch_page
from cerise.config.alliance import Role
from cerise.protocol.codes import Reason, Status
from cerise.runtime.steal import read_steal_seconds

HEADER = "s offered timely late latecancel p50 maxcancel ok shed lead unk repl gate gen steal usual"
usual_latencies = []


def read_process_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def sample_gateways(run, stop_event):
    nodes = run._cluster.list_nodes([Role.GATEWAY])
    while not stop_event.wait(3):
        pages = (fetch_page(node.host, node.admin_port, "/metrics") or b"" for node in nodes)
        values = re.findall(rb"^cerise_gateway_usual_latency_seconds (.*)", b"".join(pages), re.M)
        if values:
            percentiles_ms = 1000 * np.percentile(list(map(float, values)), (50, 100))
            usual_latencies.append((time.monotonic(), "{:.0f}/{:.0f}".format(*percentiles_ms)))


def sample_threads(run, samples, stop_event):
    threading.Thread(target=sample_gateways, args=(run, stop_event), daemon=True).start()
    roles = dict(zip(run._role_by_pid, run.list_roles(), strict=True))
    while not stop_event.wait(0.5):
        try:
            seconds = [
                sum(read_scheduler_seconds(pid))
                if role == "load_generator"
                else read_process_seconds(pid)
                for pid, role in roles.items()
            ]
        except OSError:
            return
        samples.append([time.monotonic(), read_steal_seconds(), *seconds])


def print_report(record, samples, roles, period_count):
    history, observations = ShiftHistory(record), record.observations
    outcomes = Outcomes(history, overload.DEADLINE_SECONDS)
    responses = record.responses
    responses = responses[(responses["origin"] & Origin.GATEWAY > 0) & (responses["request"] >= 0)]
    is_cancellation = record.requests["action"][responses["request"]] == Action.CANCEL
    is_overloaded = responses["reason"] == Reason.OVERLOADED
    has_pause = responses["sink_number"] > 0
    is_open = np.isin(responses["status"], (Status.UNKNOWN, Status.CANCELLING))
    classes = (
        ~is_overloaded & ~is_open,
        is_overloaded & has_pause,
        is_overloaded & ~has_pause,
        is_open,
    )
    duration = observations.end - observations.start
    start, end = observations.burst_period or (0, duration)
    bounds = {0, start + 1, *np.linspace(start, end, period_count + 1), end + 2, duration}
    print(HEADER)
    for low, high in itertools.pairwise(sorted(each for each in bounds if each <= duration)):
        times, seconds = observations.start + np.array([low, high]), high - low
        row = overload.summarize_period(outcomes, *times)
        is_inside = (times[0] <= responses["time"]) & (responses["time"] < times[1])
        cores = [np.diff(np.interp(times, samples[:, 0], each))[0] for each in samples.T[1:]]
        steal, *cores = 100 * np.array(cores) / seconds
        cores = {role: np.compress(np.equal(roles, role), cores) for role in overload.ROLES}
        print(
            f"{low:.0f}",
            *(round(row[index] / 100) for index in (0, 1, 4, 5)),
            *(f"{row[index] or 0:.0f}" for index in (8, 10)),
            *(
                "/".join(
                    str(round((is_inside & is_class & is_kind).sum() / seconds / 100))
                    for is_kind in (is_cancellation, ~is_cancellation)
                )
                for is_class in classes
            ),
            *(f"{cores[role].sum():.0f}" for role in ("replica", "gateway")),
            f"{cores['load_generator'].max():.0f} {steal:.0f}",
            max(each for each in usual_latencies if each[0] <= times[1])[1],
        )
    violations = [each.check for each in find_violations(history)]
    unresolved_count = sum(each.unresolved_count for each in observations.generators)
    print(observations.details.get("election_count"), "elections", unresolved_count, violations)
    return not violations


if __name__ == "__main__":
    overload.ConfinedRun.sample_threads, overload.print_report = sample_threads, print_report
    overload.main()
