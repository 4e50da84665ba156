"""A client's latest manifest, which tells it the gateways and the revoked keys."""

import logging
from collections.abc import Callable
from pathlib import Path

from cerise.client.callbacks import start_callback
from cerise.client.key_trust import KeyTrust
from cerise.config.alliance import Alliance, load_alliance
from cerise.errors import CeriseError
from cerise.identity.tls import AllianceContext, create_site_context
from cerise.protocol.shifts import ShiftCodec

# Loading the authority's certificate takes milliseconds, and a process may have many clients.
_tls_contexts: dict[str, tuple[AllianceContext, KeyTrust]] = {}
_logger = logging.getLogger("cerise.client")


class ManifestTracker:
    """Holds the highest revision. If `source` is a directory, each new one is stored there.

    `handle_revision` is called after each change, and `on_manifest` with each file from a gateway.
    """

    def __init__(
        self,
        source: Alliance | Path,
        handle_revision: Callable[[], None],
        on_manifest: Callable[[bytes], object] | None,
    ) -> None:
        self._directory = source if isinstance(source, Path) else None
        self._handle_revision = handle_revision
        self._on_manifest = on_manifest
        self.alliance = load_alliance(source) if isinstance(source, Path) else source
        self.codec = ShiftCodec(self.alliance.topology)
        authority = self.alliance.ca_certificate_pem
        if authority not in _tls_contexts:
            _tls_contexts[authority] = create_site_context(self.alliance), KeyTrust()
        self.tls_context, self.key_trust = _tls_contexts[authority]
        self.tls_context.add_revoked_keys(self.alliance)

    def adopt_alliance(self, alliance: Alliance) -> None:
        """Switch to the verified `alliance` if its revision is higher."""
        if alliance.revision > self.alliance.revision:
            self.alliance, self.codec = alliance, ShiftCodec(alliance.topology, self.codec.sinks)
            self.tls_context.add_revoked_keys(alliance)
            self._handle_revision()

    def adopt_manifest(self, content: bytes, source: str) -> None:
        """Adopt the manifest file `content`. Raise CeriseError unless the authority signed it."""
        # Imported on use: most commands never need the cryptography package.
        from cerise.identity.authority import verify_manifest
        from cerise.identity.manifests import install_manifest

        alliance = verify_manifest(content, source, self.alliance.ca_certificate_pem)
        if alliance.revision <= self.alliance.revision:
            return
        self.adopt_alliance(alliance)
        try:
            if self._directory is not None:
                install_manifest(self._directory, content, source)
            if self._on_manifest is not None:
                start_callback("on_manifest", self._on_manifest, content)
        except (CeriseError, OSError) as error:
            _logger.warning("cannot store manifest revision %d: %s", alliance.revision, error)
