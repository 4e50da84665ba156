"""Builds small files and reads them back."""

from datetime import datetime
from pathlib import Path
from typing import Any

from cerise.learning.history.readers import ReadOptions, read_file
from cerise.learning.history.series import Series


def parse_time(text: str) -> int:
    return int(datetime.fromisoformat(text).timestamp())


def write_text(directory: Path, text: str, name: str = "history.csv") -> Path:
    (directory / name).write_bytes(text.encode())
    return directory / name


def read_text(directory: Path, text: str, **options: Any) -> list[Series]:
    return read_file(write_text(directory, text), ReadOptions(**options))


def describe_series(series: Series) -> tuple[str, str, int, int, list[float | None]]:
    """Return the name, unit, first start, interval in minutes, and values with None for NaN."""
    values = [None if value != value else value for value in series.values.tolist()]
    return series.name, series.unit, series.first_start, series.interval_seconds // 60, values


def format_nem12_day(date: str, value: float, count: int = 48, quality: str = "A") -> str:
    return f"300,{date},{','.join([str(value)] * count)},{quality},,,20250301000000,"


def format_nem12(*records: str) -> str:
    return "\r\n".join(["100,NEM12,202503010000,MDP,RETAILER", *records, "900", ""])
