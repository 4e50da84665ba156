"""What each site's equipment ran, the cluster's export, and the campaign's notes."""

import csv
import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

from cerise.config.alliance import load_alliance

Fields = dict[str, Any]


@dataclass
class Record:
    """Times are Unix seconds. A segment is a setpoint for the time in which it was in force."""

    segments: list[Fields]
    shifts: dict[str, Fields]
    notes: list[Fields]
    # Of each decision, its `site`, `start`, `missed_kwh`, and with a model `version` and `age`.
    decisions: list[Fields]
    start_time_seconds: float
    period_seconds: float

    @cached_property
    def settings_by_site(self) -> dict[int, Fields]:
        return {note["site"]: note for note in self.list_notes("site")}

    @cached_property
    def segments_by_site(self) -> dict[int, list[Fields]]:
        return _group_by_site(self.segments)

    @cached_property
    def decisions_by_site(self) -> dict[int, list[Fields]]:
        return _group_by_site(self.decisions)

    @cached_property
    def faults(self) -> list[Fields]:
        return self.list_notes("fault")

    def list_notes(self, note_type: str) -> list[Fields]:
        return [note for note in self.notes if note["type"] == note_type]


def _group_by_site(items: list[Fields]) -> dict[int, list[Fields]]:
    groups = defaultdict(list)
    for each in items:
        groups[each["site"]].append(each)
    return groups


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp() if text else math.inf


def _read_segments(path: Path, end_time: float) -> list[Fields]:
    lines = [line.split(" ", 1) for line in path.read_text().splitlines()]
    segments = []
    for (time, document), (next_time, _) in pairwise([*lines, (end_time, "")]):
        for setpoint in json.loads(document)["setpoints"]:
            start = max(parse_time(setpoint["start"]), float(time))
            end = min(parse_time(setpoint["end"]), float(next_time))
            if start < end:
                times = {"start": start, "end": end, "applied_time": float(time)}
                segments.append({**setpoint, "site": int(path.parent.name), **times})
    return segments


def _follow_replacements(segment: Fields, shifts: dict[str, Fields]) -> list[Fields]:
    """Split `segment` where a replaced shift is released, and its load counts under the next."""
    for index, load in enumerate(segment["remote_loads"]):
        shift = shifts.get(load["shift_id"], {})
        if "successor" in shift and (time := shift["released_at"]) < segment["end"]:
            loads = list(segment["remote_loads"])
            loads[index] = load | {"shift_id": shift["successor"]}
            parts = [segment | {"start": max(time, segment["start"]), "remote_loads": loads}]
            parts += [segment | {"end": time}] * (segment["start"] < time)
            return [each for part in parts for each in _follow_replacements(part, shifts)]
    return [segment]


def _parse_shift(row: Fields) -> Fields:
    names = ("start", "end", "decided_at", "ended_at", "released_at")
    return row | {name: parse_time(row[name]) for name in names}


def _parse_decision(line: str) -> Fields:
    _, site, start, *_ = line.split()
    match = re.search(r"model (\d+) \(age (\d+)", line)
    model = {"version": int(match[1]), "age": int(match[2])} if match else {}
    missed_kwh = {name: float(kwh) for name, kwh in re.findall(r"job '(.+?)' misses (\S+)", line)}
    return {"site": int(site), "start": parse_time(start), "missed_kwh": missed_kwh, **model}


def load_record(directory: Path) -> Record:
    notes = list(map(json.loads, (directory / "notes.jsonl").read_text().splitlines()))
    end_time = next(note["time"] for note in notes if note["type"] == "end")
    rows = csv.DictReader((directory / "shifts.csv").read_text().splitlines())
    shifts = {row["id"]: _parse_shift(row) for row in rows}
    for shift in shifts.values():
        if shift["replaces"]:
            shifts[shift["replaces"]]["successor"] = shift["id"]
    lines = [line for path in directory.glob("*.out") for line in path.read_text().splitlines()]
    alliance = load_alliance(directory / "cluster")
    return Record(
        [
            part
            for path in directory.glob("*/sites/*/applied.log")
            for segment in _read_segments(path, end_time)
            for part in _follow_replacements(segment, shifts)
        ],
        shifts,
        notes,
        [_parse_decision(line) for line in lines if line.startswith("site ")],
        alliance.start_time_seconds,
        alliance.topology.training.period_seconds,
    )
