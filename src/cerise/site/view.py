"""A site's knowledge of the alliance."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from weakref import WeakValueDictionary

from cerise.config.alliance import Alliance
from cerise.config.routes import compute_routes
from cerise.identity.authority import verify_manifest
from cerise.identity.tls import create_site_context
from cerise.learning.forecast import Policy, load_policy
from cerise.rounds import certificates
from cerise.rounds.roster import create_roster
from cerise.site.freshness import Model


class AllianceView:
    """What the sites of one process share: the manifest, TLS state and decoded models.

    `on_manifest` gets the bytes of each higher revision that an operator or a gateway serves.
    Without `keeps_model_file`, every site downloads every model, as a load generator must.
    """

    def __init__(
        self,
        alliance: Alliance,
        on_manifest: Callable[[bytes], object] = lambda _: None,
        *,
        keeps_model_file: bool = True,
    ) -> None:
        self.alliance = alliance
        self.roster = create_roster(alliance)
        self.tls_context = create_site_context(alliance)
        # One download per operator at a time keeps a turn of the event loop short.
        self.download_locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        # The last verified inference file, by its digest.
        self.model_files: dict[bytes, bytes] = {}
        self._keeps_model_file = keeps_model_file
        self._on_manifest = on_manifest
        self._destinations: dict[str, list[str]] = {}
        self._policies: WeakValueDictionary[bytes, Policy] = WeakValueDictionary()

    def adopt_manifest(self, content: bytes) -> None:
        """Switch to the manifest in `content` if the authority signed it and it is newer."""
        alliance = verify_manifest(content, "the served manifest", self.alliance.ca_certificate_pem)
        if alliance.revision > self.alliance.revision:
            self.alliance, self.roster = alliance, create_roster(alliance)
            self.tls_context.add_revoked_keys(alliance)
            self._destinations.clear()
            self._on_manifest(content)

    def list_destinations(self, source: str) -> list[str]:
        """Return the regions that a route from `source` reaches."""
        if source not in self._destinations:
            topology = self.alliance.topology
            routes = compute_routes(topology, topology.get_region_index(source))
            self._destinations[source] = [
                region.name for region, found in zip(topology.regions, routes, strict=True) if found
            ]
        return self._destinations[source]

    def verify_model(self, statement: certificates.ModelStatement, data: bytes) -> Model:
        """Check `data` against a certified `statement`. Equal files are decoded once."""
        file = statement.inference_file
        file.verify_content(data)
        policy = self._policies.get(file.digest)
        if policy is None:
            policy = self._policies[file.digest] = load_policy(
                data, self.alliance.topology.privacy.unit
            )
        if self._keeps_model_file:
            self.model_files = {file.digest: data}
        return Model(statement.round_number, policy)
