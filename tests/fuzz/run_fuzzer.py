"""Fuzz one parser with coverage guidance under a memory cap. Needs `pip install atheris`.

    python -m tests.fuzz.run_fuzzer raft-message --seconds 300 --output-directory /tmp/fuzz

The exit code is 0 if nothing was found. Otherwise the input is saved in the output directory.
Targets draw fresh keys, so a saved input reproduces a failure only if it does not depend on them.
"""

import argparse
import logging
import sys
from pathlib import Path

import atheris
import structlog

# Numba cannot compile instrumented bytecode, so the modules with kernels are left out.
KERNEL_MODULES = [
    f"cerise.crypto.{name}" for name in ("body", "encoding", "prss", "ring", "sampling", "tag")
]
KERNEL_MODULES += ["cerise.gateway.kernels", "cerise.transport.batch.kernels"]

with atheris.instrument_imports(include=["cerise"], exclude=KERNEL_MODULES):
    from tests.fuzz.targets import TARGET_FACTORIES


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("target", choices=TARGET_FACTORIES)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--memory-limit-mib", type=int, default=1024)
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()

    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    target = TARGET_FACTORIES[arguments.target]()
    corpus_directory = arguments.output_directory / arguments.target
    corpus_directory.mkdir(parents=True, exist_ok=True)
    for index, example in enumerate(target.examples):
        target.parse(example)
        (corpus_directory / f"example-{index}").write_bytes(example)
    options = [
        f"-max_total_time={arguments.seconds}",
        f"-rss_limit_mb={arguments.memory_limit_mib}",
        f"-max_len={4096 + max(map(len, target.examples))}",
        f"-artifact_prefix={corpus_directory}-",
        "-timeout=10",
    ]
    atheris.Setup([sys.argv[0], *options, str(corpus_directory)], target.is_accepted)
    atheris.Fuzz()


if __name__ == "__main__":
    main()
