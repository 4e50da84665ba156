from collections.abc import Callable

import pytest

from cerise.config.units import (
    format_power,
    format_time,
    parse_duration_seconds,
    parse_power_kw,
    parse_time_seconds,
)
from cerise.errors import InputError


@pytest.mark.parametrize(
    ("text", "expected_kw"),
    [("300MW", 300_000), (" 1.1 mw ", 1100), ("0.002GW", 2000), ("5kW", 5), ("3000W", 3)],
)
def test_power_is_parsed_exactly(text: str, expected_kw: int) -> None:
    assert parse_power_kw(text) == expected_kw
    assert parse_power_kw(format_power(expected_kw)) == expected_kw


@pytest.mark.parametrize(
    ("text", "expected_seconds"),
    [("15m", 900), ("1h 30min", 5400), ("250ms", 0.25), ("2D", 172_800)],
)
def test_duration_is_parsed(text: str, expected_seconds: float) -> None:
    assert parse_duration_seconds(text) == expected_seconds


@pytest.mark.parametrize(
    ("text", "expected_time"),
    [
        ("now", "1970-01-02T00:00:00Z"),
        ("+10m", "1970-01-02T00:10:00Z"),
        ("-1h", "1970-01-01T23:00:00Z"),
        ("2030-01-31t14:05:00z", "2030-01-31T14:05:00Z"),
        ("2030-01-31 14:05+01:00", "2030-01-31T13:05:00Z"),
    ],
)
def test_time_is_parsed(text: str, expected_time: str) -> None:
    assert format_time(parse_time_seconds(text, now_seconds=86_400)) == expected_time


@pytest.mark.parametrize(
    ("parse", "text", "expected_message"),
    [
        (parse_power_kw, "300", "not a number with a unit"),
        (parse_power_kw, "300MWh", "not a number with a unit"),
        (parse_power_kw, "1,500MW", "not a number with a unit"),
        (parse_power_kw, "0MW", "at least 1 kW"),
        (parse_power_kw, "-5MW", "at least 1 kW"),
        (parse_power_kw, "1.5kW", "not a whole number of kW"),
        (parse_power_kw, "2147483648kW", "out of range"),
        (parse_duration_seconds, "15", "not a number with a unit"),
        (parse_duration_seconds, "999999999d", "out of range"),
        (parse_time_seconds, "2030-01-31T14:05:00", "has no UTC offset"),
        (parse_time_seconds, "tomorrow", "neither RFC 3339 nor relative"),
    ],
)
def test_invalid_value_names_the_cause(
    parse: Callable[[str], float], text: str, expected_message: str
) -> None:
    with pytest.raises(InputError, match=expected_message):
        parse(text)


@pytest.mark.parametrize(
    "suffix",
    [
        "T14.30Z",
        " 16.30+02:00",
        "T20:00:00+05.30",
        "T14:30.5Z",
        "T14,5Z",
        "114:30Z",
        "T14:30+01:75",
    ],
)
def test_time_that_would_be_misread_is_refused(suffix):
    with pytest.raises(InputError, match="RFC 3339"):
        parse_time_seconds(f"2030-01-31{suffix}")


@pytest.mark.parametrize(
    "text", ["2030-01-31T14:30Z", "2030-01-31 16:30:00.000+0200", "20300131t143000z"]
)
def test_other_unambiguous_times_are_accepted(text):
    assert parse_time_seconds(text) == parse_time_seconds("2030-01-31T14:30:00Z")
