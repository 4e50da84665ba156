"""The directory of one site daemon: its settings, token, jobs and history."""

import secrets
import tomllib
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import structlog

from cerise.config.alliance import MANIFEST_FILE_NAME, read_manifest
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError
from cerise.files import create_private_directory, write_file_atomically
from cerise.identity.manifests import install_manifest
from cerise.identity.renewal import get_secret_path
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore, SeriesSummary
from cerise.paths import path_exists
from cerise.site.forecasts import HISTORY_SECONDS
from cerise.site.job_list import HORIZON_SECONDS
from cerise.site.settings import Job, SiteSettings
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
MAX_FILE_BYTES = 4 << 20

_Document = TypeVar("_Document")
_logger = structlog.get_logger(__name__)


class Inputs(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of `jobs.toml`, which the daemon reads again whenever it changes."""

    jobs: list[Job] = msgspec.field(name="job", default_factory=list)
    # A battery bank's measured energy. It is applied once each time that the file is written.
    stored_kwh: float | None = None


class _PostedJobs(msgspec.Struct, frozen=True):
    format_version: int
    jobs: list[Job]


class DaemonSettings(SiteSettings, frozen=True, kw_only=True):
    """The contents of `site.toml`."""

    # Run after each change of `setpoints.json`, with its path as the last argument.
    apply_command: tuple[str, ...] = ()
    # 0 takes any free port.
    api_port: Annotated[int, msgspec.Meta(ge=0, le=65_535)] = 0
    forward_readings: bool = True

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.movable_kw and not self.apply_command:
            # Acknowledging a revocation frees the line, so the load must be known to have stopped.
            raise InputError(
                f"movable_kw={self.movable_kw:g} needs an apply_command (--apply-command), which "
                "exits with 0 once the equipment follows the setpoints"
            )


@dataclass(frozen=True)
class SiteDirectory(NodeDirectory):
    """Everything that one site daemon reads and writes."""

    @property
    def settings_path(self) -> Path:
        return self.path / "site.toml"

    @property
    def token_path(self) -> Path:
        return self.path / "site.token"

    @property
    def secret_path(self) -> Path:
        return get_secret_path(self.token_path)

    @property
    def inputs_path(self) -> Path:
        return self.path / "jobs.toml"

    @property
    def setpoints_path(self) -> Path:
        return self.path / "setpoints.json"

    @property
    def api_url_path(self) -> Path:
        return self.path / "api.url"

    @property
    def history(self) -> HistoryStore:
        return HistoryStore(self.data_directory / DIRECTORY_NAME)

    def load_api_token(self) -> str:
        """Read `api.token`, which is generated if it is missing or empty."""
        path = self.path / "api.token"
        if not path_exists(path) or not _read_text(path).strip():
            write_file_atomically(path, f"{secrets.token_urlsafe()}\n".encode())
        return _read_text(path).strip()

    @property
    def file_jobs_path(self) -> Path:
        return self.data_directory / "file_jobs.json"

    def load_posted_jobs(self) -> list[Job]:
        """Read the jobs that the API received."""
        path = self.data_directory / "jobs.json"
        return _load_jobs(path) if path_exists(path) else []

    def save_posted_jobs(self, jobs: list[Job]) -> None:
        _save_jobs(self.data_directory / "jobs.json", jobs)

    def load_file_jobs(self) -> list[Job]:
        """Read the jobs of the last valid `jobs.toml`, or of the present one at the first start."""
        path = self.file_jobs_path
        return _load_jobs(path) if path_exists(path) else self.load_inputs().jobs

    def save_file_jobs(self, jobs: list[Job]) -> None:
        _save_jobs(self.file_jobs_path, jobs)

    def create_files(
        self,
        cluster_directory: Path,
        token: str,
        settings: DaemonSettings,
        renewal_secret: str | None = None,
    ) -> None:
        """Create the directory with the manifest of `cluster_directory`."""
        self.create_credentials(cluster_directory, token, renewal_secret)
        self.save_site_settings(settings)

    def create_credentials(
        self, cluster_directory: Path, token: str, renewal_secret: str | None
    ) -> None:
        if path_exists(self.path) and any(self.path.iterdir()):
            raise InputError(f"{self.path} is not empty; choose a new directory")
        manifest = read_manifest(cluster_directory)
        self.path.parent.mkdir(parents=True, exist_ok=True)
        create_private_directory(self.path)
        write_file_atomically(self.path / MANIFEST_FILE_NAME, manifest)
        write_file_atomically(self.token_path, token.encode())
        if renewal_secret is not None:
            write_file_atomically(self.secret_path, renewal_secret.encode())

    def store_manifest(self, content: bytes) -> None:
        """Install a served manifest, or log why that failed."""
        try:
            install_manifest(self.path, content, "the served manifest")
        except OSError as error:
            _logger.error("manifest_not_stored", reason=str(error))

    def save_site_settings(self, settings: DaemonSettings) -> None:
        fields = {"format_version": FORMAT_VERSION, **msgspec.structs.asdict(settings)}
        command = msgspec.json.encode(fields.pop("apply_command")).decode()
        sinks = ", ".join(f'"{region}" = "{name}"' for region, name in fields.pop("sinks").items())
        lines = [
            f"{name} = {str(value).lower() if isinstance(value, bool) else repr(value)}\n"
            for name, value in fields.items()
        ]
        if sinks:
            lines.append(f"sinks = {{ {sinks} }}\n")
        if settings.apply_command:
            lines.append(f"apply_command = {command}\n")
        write_file_atomically(self.settings_path, "".join(lines).encode())

    def load_site_settings(self) -> DaemonSettings:
        """Read `site.toml`."""
        return decode_toml(self.settings_path, DaemonSettings)

    def load_token(self) -> str:
        """Read `site.token`."""
        return _read_text(self.token_path).strip()

    def load_renewal_secret(self) -> str:
        """Read `site.token.secret`."""
        if not path_exists(self.secret_path):
            raise InputError(
                f"{self.secret_path} is missing; copy the file that `cerise token issue` wrote "
                "beside the token"
            )
        return _read_text(self.secret_path).strip()

    def load_inputs(self) -> Inputs:
        """Read `jobs.toml`. A missing file means no jobs."""
        return decode_toml(self.inputs_path, Inputs) if path_exists(self.inputs_path) else Inputs()

    def list_prices(self, home_region: str) -> dict[str, SeriesSummary]:
        """Return by region the stored prices that the site uses."""
        return _select_prices(self.history.list_series(SeriesKind.PRICE), home_region)

    def read_history(
        self, kind: SeriesKind, start: int, home_region: str = ""
    ) -> Mapping[str, Series]:
        """Return the stored loads by name, or the prices by region, around Unix time `start`."""
        store = self.history
        if kind is SeriesKind.PRICE:
            summaries = self.list_prices(home_region)
        else:
            summaries = {summary.name: summary for summary in store.list_series(kind)}
        bounds = {"start": start - HISTORY_SECONDS, "end": start + HORIZON_SECONDS}
        return {
            key: series
            for key, summary in summaries.items()
            if (series := store.find_series(summary.name, **bounds))
        }


def _select_prices(summaries: list[SeriesSummary], home_region: str) -> dict[str, SeriesSummary]:
    """Return one price by region, all in the home price's currency, and log the others.

    The currency of the most regions has priority, and then the series that ends last.
    """
    summaries = sorted((each for each in summaries if each.region), key=lambda each: each.end)
    by_unit: defaultdict[str, dict[str, SeriesSummary]] = defaultdict(dict)
    for summary in summaries:
        by_unit[summary.unit][summary.region] = summary

    def compute_priority(prices: dict[str, SeriesSummary]) -> tuple[bool, int, int]:
        return home_region in prices, len(prices), max(each.end for each in prices.values())

    selected = max(by_unit.values(), key=compute_priority) if by_unit else {}
    if ignored_names := [each.name for each in summaries if each not in selected.values()]:
        _logger.error(
            "prices_ignored",
            names=ignored_names,
            reason="a site uses one price per region, all in one currency; "
            "erase the others with `cerise data remove`",
        )
    return selected


def _load_jobs(path: Path) -> list[Job]:
    return decode_versioned_json(path.read_bytes(), path, _PostedJobs, FORMAT_VERSION).jobs


def _save_jobs(path: Path, jobs: list[Job]) -> None:
    write_file_atomically(path, msgspec.json.encode(_PostedJobs(FORMAT_VERSION, jobs)))


def _read_text(path: Path) -> str:
    try:
        if path.stat().st_size > MAX_FILE_BYTES:
            raise InputError(f"{path} exceeds {MAX_FILE_BYTES} bytes; shorten it")
        return path.read_text("utf-8-sig")
    except OSError as error:
        raise InputError(
            f"cannot read {path} ({error.strerror}); pass a directory created by `cerise site init`"
        ) from None
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8 text; save it as UTF-8") from None


def decode_toml(path: Path, document_type: type[_Document]) -> _Document:
    try:
        fields = tomllib.loads(_read_text(path))
        version = fields.pop("format_version", FORMAT_VERSION)
        if version != FORMAT_VERSION:
            raise InputError(
                f"{path}: format_version={version!r} is not supported (expected {FORMAT_VERSION}); "
                "upgrade cerise"
            )
        return msgspec.convert(fields, document_type)
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, RecursionError) as error:
        raise InputError(f"{path}: {error}") from None
