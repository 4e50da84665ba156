"""Coverage-guided fuzzing of the topology, manifest, certificate, token and request parsers.

Needs `pip install atheris`. Any exception other than CeriseError is a finding:

    python -m tests.identity.fuzz -max_total_time=600 -rss_limit_mb=512 -timeout=5
"""

import contextlib
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import atheris
import msgspec

with atheris.instrument_imports(include=["cerise", "jwt", "tomllib"]):
    from cerise.cluster.joining import create_request, decode_request
    from cerise.config.alliance import read_manifest
    from cerise.config.layout import NodeDirectory
    from cerise.config.topology_file import parse_topology_file
    from cerise.config.units import parse_power_kw, parse_time_seconds
    from cerise.errors import CeriseError
    from cerise.identity.authority import verify_first_manifest
    from cerise.identity.tokens import TokenVerifier
    from tests.support.clusters import create_cluster, format_topology, issue_test_token


def decode_text(content: bytes) -> str:
    return content.decode(errors="surrogateescape")


def run_fuzzer(path: Path) -> None:
    cluster = create_cluster(path / "cluster", format_topology(("a", "b")))
    manifest = read_manifest(cluster.path)
    request = create_request(NodeDirectory(path / "node"), manifest, "a-replica-0", None)
    verifier = TokenVerifier(cluster.alliance)
    # An input's first byte selects the parser.
    targets: list[tuple[bytes, Callable[[bytes], object]]] = [
        (format_topology().encode(), lambda data: parse_topology_file(data, path)),
        (manifest, lambda data: verify_first_manifest(data, "input")),
        (issue_test_token(cluster).encode(), lambda data: verifier.verify(decode_text(data))),
        (msgspec.json.encode(request), lambda data: decode_request(data, "input")),
        (b"1.5MW", lambda data: parse_power_kw(decode_text(data))),
        (b"2030-01-31T14:05:00+01:00", lambda data: parse_time_seconds(decode_text(data))),
    ]
    corpus_directory = path / "corpus"
    corpus_directory.mkdir()
    for index, (example, _) in enumerate(targets):
        (corpus_directory / str(index)).write_bytes(bytes([index]) + example)

    def parse_input(data: bytes) -> None:
        with contextlib.suppress(CeriseError):
            targets[int.from_bytes(data[:1]) % len(targets)][1](data[1:])

    atheris.Setup([*sys.argv, str(corpus_directory)], parse_input)
    atheris.Fuzz()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_fuzzer(Path(temporary_directory))
