"""Simulate one day of sites that want more than the lines carry, on a running cluster.

The generated day depends on the current hour, so compare only runs that start in the same hour.
"""

import argparse
import asyncio
from pathlib import Path

import msgspec

from cerise.site.simulator import SiteSimulator


async def simulate_day(cluster_directory: Path, power_cap_kw: float, lead_hours: int) -> None:
    stop_event = asyncio.Event()

    def stop_after_one_day(*_decision: object) -> None:
        if simulator.get_report().simulated_hours == 24:
            stop_event.set()

    simulator = SiteSimulator(
        cluster_directory,
        140,
        power_cap_kw=power_cap_kw,
        step_seconds=0,
        lead_hours=lead_hours,
        on_decision=stop_after_one_day,
    )
    await simulator.run(stop_event)
    print(msgspec.json.encode(simulator.get_report()).decode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--power-cap-mw", type=float, default=400)
    parser.add_argument("--lead-hours", type=int, default=0, help="0 to 23; selects another day.")
    arguments = parser.parse_args()
    asyncio.run(
        simulate_day(arguments.cluster, 1000 * arguments.power_cap_mw, arguments.lead_hours)
    )


if __name__ == "__main__":
    main()
