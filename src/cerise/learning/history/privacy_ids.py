"""The text that identifies a privacy budget: a metering-point ID, or any other name."""

import csv
import re
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NamedTuple

from cerise.errors import InputError
from cerise.learning.history.series import MAX_NAME_LENGTH

FORWARDED_NAME_PREFIX = "site-"
_SITE_NUMBER = re.compile(rf"(?:{FORWARDED_NAME_PREFIX})?([0-9]{{1,8}})", re.IGNORECASE)
_MPAN_WEIGHTS = (3, 5, 7, 13, 17, 19, 23, 29, 31, 37, 41, 43)
# Two digits, or the scheme's name, tell it from a word.
_NMI_PATTERN = "(?:(?<=NMI)|(?<=NMI:)|(?=.*[0-9].*[0-9]))[0-9A-HJ-NP-Z]{10}"


def _weigh_digits(digits: str, weights: tuple[int, ...]) -> int:
    return sum(int(digit) * weight for digit, weight in zip(digits, weights, strict=False))


def _compute_nmi_check(body: str) -> int:
    codes = (ord(character) * (2 - index % 2) for index, character in enumerate(body[::-1]))
    return -sum(int(digit) for code in codes for digit in str(code)) % 10


class _Scheme(NamedTuple):
    """`pattern` matches an ID. Its groups are the checked characters and the check digit."""

    name: str
    pattern: str
    compute_check: Callable[[str], int]


# The first match decides, so an NMI of 11 digits needs its scheme's name as a prefix.
_SCHEMES = (
    _Scheme("MaLo", "([1-9][0-9]{9})([0-9])", lambda body: -_weigh_digits(body, (1, 2) * 5) % 10),
    # The first 8 characters of a full MPAN describe the tariff, and can change.
    _Scheme(
        "MPAN",
        "(?:[0-9]{5}[0-9A-Z]{3})?([0-9]{12})([0-9])",
        lambda body: _weigh_digits(body, _MPAN_WEIGHTS) % 11 % 10,
    ),
    _Scheme("EAN", "([0-9]{17})([0-9])", lambda body: -_weigh_digits(body, (3, 1) * 9) % 10),
    _Scheme("NMI", f"({_NMI_PATTERN})([0-9])", _compute_nmi_check),
)


def _compact_id(text: str) -> str:
    return "".join(text.upper().split())


def is_bare_nmi(text: str) -> bool:
    """Return whether only its form makes `text` an NMI with letters, as it does many a name."""
    compact = _compact_id(text)
    return bool(re.fullmatch(f"{_NMI_PATTERN}[0-9]", compact)) and not compact.isdecimal()


def _parse_metering_point_id(text: str) -> str | None:
    """Return the canonical ID, or None if `text` has the form of none."""
    compact = _compact_id(text)
    if nmi := re.fullmatch(f"NMI:?({_NMI_PATTERN})", compact):
        return nmi[1]
    for scheme in _SCHEMES:
        if match := re.fullmatch(f"(?:{scheme.name.upper()}:?)?{scheme.pattern}", compact):
            body, check_digit = match.groups()
            is_valid = scheme.compute_check(body) == int(check_digit)
            # "Charger 1002" has the form of an NMI once it is compact and in upper case.
            spellings = [compact, f"{body} {check_digit}"]
            spellings += [each.lower() for each in spellings if is_valid]
            if is_bare_nmi(text) and text not in spellings:
                return None
            if not is_valid:
                raise InputError(
                    f"privacy ID {text!r} has a wrong check digit for the scheme {scheme.name}; "
                    "correct it, or prefix an NMI with 'NMI:' and any other number with 'id-'"
                )
            # A NEM12 file has the NMI without its checksum.
            return body if scheme.name == "NMI" else body + check_digit
    return None


def find_metering_point_id(name: str) -> str | None:
    """Return the canonical MaLo, MPAN, EAN or NMI if `name` is one with a valid check digit."""
    try:
        return _parse_metering_point_id(name)
    except InputError:
        return None


def is_metering_point_id(privacy_id: str) -> bool:
    """Return whether the canonical `privacy_id` belongs to a scheme, and so has no synonym."""
    return bool(re.fullmatch(_NMI_PATTERN, privacy_id)) or (
        find_metering_point_id(privacy_id) == privacy_id
    )


def parse_privacy_id(text: str) -> str:
    """Return the canonical form of a declared ID. Raises InputError for a wrong check digit."""
    text = text.strip()
    if not 0 < len(text) <= MAX_NAME_LENGTH or not text.isprintable():
        raise InputError(f"privacy ID {text!r} must be 1 to {MAX_NAME_LENGTH} printable characters")
    if re.fullmatch(r"[0-9][.,][0-9]+E\+[0-9]+", text, re.IGNORECASE):
        raise InputError(
            f"privacy ID {text!r} was rounded by a spreadsheet; format its column as text"
        )
    return _parse_metering_point_id(text) or text


def read_privacy_ids(path: Path, stored_names: Collection[str] = ()) -> dict[str, str]:
    """Return the ID of each series in a CSV file with two columns, and perhaps a header.

    The first column has one of `stored_names`, or the number of a site that forwards readings.
    """
    try:
        lines = path.read_text("utf-8-sig").rstrip().splitlines()
        separator = next((each for each in "\t;" if lines and each in lines[-1]), ",")
        rows = list(csv.reader(lines, delimiter=separator, skipinitialspace=True))
    except (UnicodeDecodeError, csv.Error) as error:
        raise InputError(f"{path}: {error}; save it as a CSV file in UTF-8") from None
    id_by_name: dict[str, str] = {}
    for line_number, row in enumerate(rows, 1):
        name, *values = [cell.strip() for cell in row] or [""]
        values = list(filter(None, values))
        number = None if name in stored_names else _SITE_NUMBER.fullmatch(name)
        is_series = name in stored_names or number is not None
        is_header = not (is_series or id_by_name or re.search("[0-9]{3}", "".join(values)))
        if is_header or not (name or values):
            continue
        try:
            if not is_series or len(values) != 1:
                raise InputError("expected a site's number or a stored name, and one privacy ID")
            name = f"{FORWARDED_NAME_PREFIX}{int(number[1])}" if number else name
            privacy_id = parse_privacy_id(values[0])
            if id_by_name.setdefault(name, privacy_id) != privacy_id:
                raise InputError(f"{name!r} already has the privacy ID {id_by_name[name]!r}")
        except InputError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from None
    if not id_by_name:
        raise InputError(f"{path} has no row with a site and its privacy ID, such as 7,41373559241")
    return id_by_name
