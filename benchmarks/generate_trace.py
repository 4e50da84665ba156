"""Write a load-shift trace for `cerise bench shifts --trace`.

Unlike the built-in mixes, it has retries, cancellations that overtake their request, and sites
that shift load from several regions.
"""

from pathlib import Path

import click
import numpy as np
import pyarrow
import pyarrow.csv

from cerise.config.topology_file import load_topology

_HOME_SOURCE_SHARE = 0.9


@click.command(context_settings={"show_default": True})
@click.argument("output_path", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--topology", "topology_path", type=click.Path(exists=True, path_type=Path))
@click.option("--rate", default=25_000)
@click.option("--duration", "duration_seconds", default=20)
@click.option("--sites", "site_count", default=9000)
@click.option("--max-power-kw", default=200)
@click.option("--seed", default=0)
def write_trace(
    output_path: Path,
    topology_path: Path | None,
    rate: int,
    duration_seconds: int,
    site_count: int,
    max_power_kw: int,
    seed: int,
) -> None:
    """Write RATE rows for each second: 70% reserve, 20% cancel and 10% retry."""
    names = pyarrow.array([region.name for region in load_topology(topology_path).regions])
    actions = pyarrow.array(["reserve", "cancel", "retry"])
    generator = np.random.default_rng(seed)

    def create_table(second: int) -> pyarrow.Table:
        action_codes = generator.choice(3, rate, p=[0.7, 0.2, 0.1])
        is_reserve = action_codes == 0
        # Any row of the same second may be the target, so about half are overtaken.
        targets = np.where(
            is_reserve, np.arange(rate), generator.choice(np.flatnonzero(is_reserve), rate)
        )
        sites = (site_count * generator.random(rate) ** 2).astype(np.int64)
        is_home = generator.random(rate) < _HOME_SOURCE_SHARE
        sources = np.where(is_home, sites, generator.integers(0, len(names), rate)) % len(names)
        destinations = (sources + generator.integers(1, len(names), rate)) % len(names)
        return pyarrow.table(
            {
                "send_time_s": np.round(second + np.sort(generator.random(rate)), 6),
                "site_index": sites[targets],
                "operator_index": sites[targets] % 14,
                "action": actions.take(action_codes),
                "request_index": second * rate + np.arange(rate),
                "target_request_index": pyarrow.array(second * rate + targets, mask=is_reserve),
                "source_region": names.take(sources[targets]),
                "destination_region": names.take(destinations[targets]),
                "power_kw": generator.integers(1, max_power_kw + 1, rate)[targets],
                "start_interval": second // 300 + generator.integers(0, 48, rate)[targets],
                "interval_count": generator.integers(1, 7, rate)[targets],
            }
        )

    options = pyarrow.csv.WriteOptions(quoting_style="none")
    schema = create_table(0).schema
    with pyarrow.csv.CSVWriter(str(output_path), schema, write_options=options) as writer:
        for second in range(duration_seconds):
            writer.write_table(create_table(second))


if __name__ == "__main__":
    write_trace()
