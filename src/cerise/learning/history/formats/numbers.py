"""Numbers in tables: decimal marks, digit grouping and markers for a missing value."""

import re
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from cerise.errors import InputError
from cerise.learning.history.series import Timestamps, Values

MISSING_MARKERS = ("", "-", "\u2013", "n/a", "n/e", "na", "#n/a", "nan", "null", "none")
NUMBER_PATTERN = re.compile(r"[-+\u2212]?[.,]?\d[\d.,'\u2019 ]*(?:[eE][-+]?\d+)?")
CURRENCY_SIGNS = "€$£"
_MARKS = {"point": (".", ","), "comma": (",", ".")}  # Decimal mark and group separator.


def _build_pattern(decimal: str) -> str:
    mark, separator = _MARKS[decimal]
    integer = rf"(?:\d+|[1-9]\d{{0,2}}(?:[{separator}' ]\d{{3}})+)"
    return rf"^[-+]?(?:{integer}(?:[{mark}]\d*)?|[{mark}]\d+)(?:e[-+]?\d+)?$"


class NumberParser:
    """Converts text columns with one decimal mark for the whole file.

    `decimal` fixes the mark. Otherwise the first number that is valid under only one mark does,
    and `default_decimal` applies if a number such as 1.234 comes before any that does. That
    number must have `default_mark`, which is the decimal mark of `default_decimal` if it is empty.
    Errors quote a number in full only without `has_readings`.
    """

    def __init__(
        self,
        decimal: str | None,
        default_decimal: str | None,
        *,
        has_readings: bool = True,
        default_mark: str = "",
    ) -> None:
        self._describe_text = _mask_digits if has_readings else lambda text: text[:40]
        self._correction = "correct it or leave the cell empty" if has_readings else "correct it"
        self._decimal = decimal
        self._default_decimal = default_decimal
        self._default_mark = default_decimal and (default_mark or _MARKS[default_decimal][0])

    def infer_decimal(self, columns: Iterable[pa.Array]) -> None:
        """Fix the decimal mark from the text in `columns`, if it is still open."""
        if self._decimal is not None:
            return
        ambiguous_text = None
        for column in columns:
            if not pa.types.is_string(column.type):
                continue
            texts = _clean_texts(column.filter(pc.match_substring_regex(column, "[.,]")).unique())
            is_point, is_comma = (
                np.asarray(
                    pc.match_substring_regex(texts, _build_pattern(decimal)).fill_null(False)
                )
                for decimal in _MARKS
            )
            if (is_point != is_comma).any():
                self._decimal = "point" if is_point.sum() >= is_comma.sum() else "comma"
                return
            if is_point.any():
                ambiguous_text = texts[int(is_point.argmax())].as_py()
        if ambiguous_text is not None:
            if not self._default_mark or self._default_mark not in ambiguous_text:
                raise InputError(
                    f"numbers of the form {self._describe_text(ambiguous_text)!r} are ambiguous: "
                    "the mark may start the decimals or group thousands; "
                    "pass --decimal point or comma"
                )
            self._decimal = self._default_decimal

    def parse_column(self, header: str, column: pa.Array, line_numbers: Timestamps) -> Values:
        """Return the numbers in `column`, with NaN for a missing value."""
        if pa.types.is_string(column.type):
            decimal = self._decimal or "point"
            mark, separator = _MARKS[decimal]
            try:
                column = _convert_plain_numbers(column, decimal)
            except pa.ArrowInvalid:
                texts = _clean_texts(column)
                is_valid = pc.match_substring_regex(texts, _build_pattern(decimal))
                index = pc.index(is_valid, False).as_py()
                if index >= 0:
                    raise InputError(
                        f"line {line_numbers[index]}, column {header!r}: text of the form "
                        f"{self._describe_text(column[index].as_py())!r} is not a number with "
                        f"the decimal mark {mark!r}; {self._correction}"
                    ) from None
                for character in (separator, "'", " "):
                    texts = pc.replace_substring(texts, character, "")
                column = _convert_plain_numbers(texts, decimal)
        if not pa.types.is_float64(column.type):
            column = column.cast(pa.float64(), safe=False)
        values: Values = column.to_numpy(zero_copy_only=False)
        return values


def find_only_mark(columns: Iterable[pa.Array]) -> str:
    """Return "." or "," if the text in `columns` has only that one, or else ""."""
    marks = {
        mark
        for column in columns
        for mark in ".,"
        if pa.types.is_string(column.type) and pc.any(pc.match_substring(column, mark)).as_py()
    }
    return marks.pop() if len(marks) == 1 else ""


def _convert_plain_numbers(texts: pa.Array, decimal: str) -> pa.Array:
    if decimal == "comma":
        # Under a decimal comma, a point groups thousands and must fail the conversion.
        texts = pc.replace_substring(pc.replace_substring(texts, ".", " "), ",", ".")
    return texts.cast(pa.float64())


def _clean_texts(column: pa.Array) -> pa.Array:
    """Return `column` trimmed, in lower case and in ASCII, with null for a missing value."""
    texts = pc.utf8_lower(pc.utf8_trim_whitespace(pc.utf8_trim(column, CURRENCY_SIGNS + " ")))
    if not pc.all(pc.string_is_ascii(texts)).as_py():
        for pattern, replacement in (("\u2212", "-"), ("\u2019", "'"), (r"\pZ", " ")):
            texts = pc.replace_substring_regex(texts, pattern, replacement)
    return pc.if_else(pc.is_in(texts, pa.array(MISSING_MARKERS)), None, texts)


def _mask_digits(text: str) -> str:
    """Return the form of `text`, because an error message must not contain a reading."""
    return re.sub(r"\d", "9", text[:40])
