"""Searches what nodes write to logs and admin pages for their secrets."""

import base64
from collections.abc import Iterable

from cerise.cluster.local import LocalCluster

# Short enough to find a truncated copy, and too long to occur by chance.
_SAMPLE_SIZE = 12


def read_diagnostics(cluster: LocalCluster, names: Iterable[str]) -> bytes:
    """Return the logs, metrics and status pages of the running nodes `names`."""
    parts = []
    for name in names:
        pages = [cluster.fetch_admin_page(name, path) for path in ("/metrics", "/status")]
        assert all(pages), name
        parts += [cluster.get_node_directory(name).log_path.read_bytes(), *pages]
    return b"\n".join(parts)


def count_exposed_secrets(text: bytes, secrets: Iterable[bytes]) -> int:
    """Return how many of `secrets` start in `text`: raw, in hexadecimal, base64 or as a repr."""

    def is_exposed(sample: bytes) -> bool:
        escaped = repr(sample)[2:-1].encode()
        encodings = (sample, sample.hex().encode(), base64.b64encode(sample), escaped)
        return any(item in text or item.replace(b"\\", b"\\\\") in text for item in encodings)

    return sum(is_exposed(secret[:_SAMPLE_SIZE]) for secret in secrets)
