"""Options and output that all commands share."""

import re
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import click
import msgspec

from cerise.config.layout import NodeDirectory
from cerise.errors import CeriseError, get_exit_code
from cerise.imports import import_entry_point

# As for scp and rsync, a colon before the first slash. One in a time, as in 10:00, is local.
_REMOTE_PATH_PATTERN = re.compile(r"[^/]*(?:(?<!\d):|:(?!\d\d(?!\d)))")

_selected_format = "text"


def _select_format(_context: click.Context, _parameter: click.Parameter, value: str) -> None:
    global _selected_format
    _selected_format = value


format_option = click.option(
    "--format",
    type=click.Choice(["text", "json"]),
    default="text",
    expose_value=False,
    is_eager=True,
    callback=_select_format,
    help="json prints one JSON document on standard output.",
)

cluster_option = click.option(
    "--cluster",
    "cluster_directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    required=True,
    envvar="CERISE_CLUSTER",
    help="Directory that holds the alliance manifest.",
)


node_argument = click.argument(
    "directory",
    type=click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path),
    callback=lambda _context, _parameter, path: NodeDirectory(path),
)


class LocalPath(click.Path):
    """A path that a command may create. It refuses what other programs read as another target.

    Otherwise `s3://bucket/x`, `host:x` or `-` would put private keys into the working directory.
    """

    def __init__(self, **options: bool) -> None:
        super().__init__(path_type=Path, **options)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if (value == "-" and not self.allow_dash) or _REMOTE_PATH_PATTERN.match(str(value)):
            self.fail(
                f"{value!r} is not a local path; use one and copy the result, "
                f"or write './{value}' if that is its name",
                param,
                ctx,
            )
        return super().convert(value, param, ctx)


class LazyGroup(click.Group):
    """A group whose subcommand `name` is `command` in the module `module_prefix + name`."""

    def __init__(
        self, name: str, *, module_prefix: str, summaries: Mapping[str, str], **options: Any
    ) -> None:
        super().__init__(name, **options)
        self._module_prefix = module_prefix
        self._summaries = summaries

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(self._summaries)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self._summaries:
            return None
        command: click.Command = import_entry_point(f"{self._module_prefix}{cmd_name}:command")
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(self._summaries.items()))


def is_json_selected() -> bool:
    """Return whether the command was given `--format json`."""
    return _selected_format == "json"


def _convert_value(value: object) -> object:
    """Return NumPy scalars as numbers, and anything else that JSON lacks as text."""
    return value.item() if hasattr(value, "item") else str(value)


_encode_json = msgspec.json.Encoder(enc_hook=_convert_value).encode


def print_result(document: object, render_text: Callable[[], str]) -> None:
    """Print `document` as JSON under `--format json`, and `render_text()` otherwise."""
    click.echo(_encode_json(document) if is_json_selected() else render_text())


def print_error(error: CeriseError) -> None:
    """Print `error` on standard error, and as the JSON document under `--format json`."""
    print(f"error: {error}", file=sys.stderr)
    if is_json_selected():
        click.echo(msgspec.json.encode({"error": str(error), "exit_code": get_exit_code(error)}))


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Return left-aligned columns. None is shown as a hyphen."""
    cells = [list(header), *(["-" if cell is None else str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)
