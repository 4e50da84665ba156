"""The directory of a fleet: its token, and a site directory without a token for each site."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from cerise.config.alliance import MANIFEST_FILE_NAME, Alliance
from cerise.errors import AuthorizationError, InputError
from cerise.files import create_private_directory, write_file_atomically
from cerise.identity.principal import TokenRole, format_site_token, read_unverified_principal
from cerise.paths import list_paths, path_exists
from cerise.site.controller import get_home_region
from cerise.site.directory import FORMAT_VERSION, DaemonSettings, SiteDirectory, decode_toml


class FleetSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of `fleet.toml`."""

    # 0 takes any free port.
    api_port: Annotated[int, msgspec.Meta(ge=0, le=65_535)] = 0


def get_fleet_region(alliance: Alliance, token: str) -> str:
    """Return the home region in `token`, which must claim to be a fleet's of `alliance`."""
    principal = read_unverified_principal(token)
    if principal.role is not TokenRole.FLEET:
        raise AuthorizationError(
            f"the token has role={principal.role}; issue one with `cerise token issue --role fleet`"
        )
    return get_home_region(alliance, format_site_token(token, principal.site_index))


@dataclass(frozen=True)
class FleetDirectory(SiteDirectory):
    """Has a site directory's manifest, token and API files."""

    @property
    def settings_path(self) -> Path:
        return self.path / "fleet.toml"

    @property
    def token_path(self) -> Path:
        return self.path / "fleet.token"

    def load_fleet_settings(self) -> FleetSettings:
        if not path_exists(self.settings_path):
            raise InputError(f"{self.path} has no fleet.toml; create it with `cerise fleet init`")
        return decode_toml(self.settings_path, FleetSettings)

    def save_fleet_settings(self, settings: FleetSettings) -> None:
        text = f"format_version = {FORMAT_VERSION}\napi_port = {settings.api_port}\n"
        write_file_atomically(self.settings_path, text.encode())

    def get_site_directory(self, site_index: int) -> SiteDirectory:
        return SiteDirectory(self.path / "sites" / str(site_index))

    def list_site_indexes(self) -> list[int]:
        """Return the numbers of the sites that have a `site.toml`, or may have one."""
        names = (path.name for path in list_paths(self.path / "sites"))
        indexes = (int(name) for name in names if re.fullmatch(r"0|[1-9][0-9]{0,7}", name))
        return sorted(filter(self._may_have_settings, indexes))

    def _may_have_settings(self, site_index: int) -> bool:
        try:
            return path_exists(self.get_site_directory(site_index).settings_path)
        except OSError:
            # The start of that site reports the error, and the other sites run.
            return True

    def add_sites(self, site_indexes: Sequence[int], settings: DaemonSettings) -> None:
        """Create the sites' directories, or raise and create none."""
        self.load_fleet_settings()
        principal = read_unverified_principal(self.load_token())
        for site_index in site_indexes:
            principal.select_site(str(site_index))
        if existing := sorted(set(site_indexes).intersection(self.list_site_indexes())):
            raise InputError(f"site {existing[0]} exists; edit its site.toml, or change --sites")
        create_private_directory(self.path / "sites")
        for site_index in site_indexes:
            directory = self.get_site_directory(site_index)
            create_private_directory(directory.path)
            # For `cerise data`, which reads the manifest of the directory that it is given.
            manifest_path = directory.path / MANIFEST_FILE_NAME
            manifest_path.unlink(missing_ok=True)
            manifest_path.symlink_to(Path("..", "..", MANIFEST_FILE_NAME))
            directory.save_site_settings(settings)
