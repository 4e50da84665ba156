"""`cerise bench`."""

from cerise.cli.common import LazyGroup

command = LazyGroup(
    "bench",
    module_prefix="cerise.cli.bench_",
    summaries={
        "shifts": "Measure load-shift decisions and check every answer.",
        "http": "Measure the HTTP API.",
        "round": "Measure an encrypted training round.",
        "models": "Measure model distribution to sites.",
        "faults": "Inject faults under load and check the five promises.",
    },
    help="Measure and check a cluster.",
)
