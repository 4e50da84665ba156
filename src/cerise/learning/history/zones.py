"""The names that the exports of the ENTSO-E Transparency Platform give one bidding zone."""

import re

# Energy Identification Code, name after `BZN|` in a CSV export, and name of an XML series.
_ZONES = (
    ("10YAL-KESH-----5", "AL", ""),
    ("10YAT-APG------L", "AT", "Austria"),
    ("10YBA-JPCC-----D", "BA", ""),
    ("10YBE----------2", "BE", "Belgium"),
    ("10YCA-BULGARIA-R", "BG", ""),
    ("10YCH-SWISSGRIDZ", "CH", "Switzerland"),
    ("10YCZ-CEPS-----N", "CZ", "Czech Republic"),
    ("10Y1001A1001A63L", "DE-AT-LU", ""),
    ("10Y1001A1001A82H", "DE-LU", "Germany/Luxembourg"),
    ("10YDK-1--------W", "DK1", "Denmark 1"),
    ("10YDK-2--------M", "DK2", "Denmark 2"),
    ("10Y1001A1001A39I", "EE", ""),
    ("10YES-REE------0", "ES", "Spain"),
    ("10YFI-1--------U", "FI", "Finland"),
    ("10YFR-RTE------C", "FR", "France"),
    ("10YGB----------A", "GB", ""),
    ("10YGR-HTSO-----Y", "GR", ""),
    ("10YHR-HEP------M", "HR", ""),
    ("10YHU-MAVIR----U", "HU", "Hungary"),
    ("10Y1001A1001A59C", "IE(SEM)", ""),
    ("10Y1001C--00096J", "IT-Calabria", ""),
    ("10Y1001A1001A70O", "IT-Centre-North", ""),
    ("10Y1001A1001A71M", "IT-Centre-South", ""),
    ("10Y1001A1001A73I", "IT-North", "Northern Italy"),
    ("10Y1001A1001A74G", "IT-Sardinia", ""),
    ("10Y1001A1001A75E", "IT-Sicily", ""),
    ("10Y1001A1001A788", "IT-South", ""),
    ("10YLT-1001A0008Q", "LT", ""),
    ("10YLV-1001A00074", "LV", ""),
    ("10YCS-CG-TSO---S", "ME", ""),
    ("10YMK-MEPSO----8", "MK", ""),
    ("10YNL----------L", "NL", "Netherlands"),
    ("10YNO-1--------2", "NO1", ""),
    ("10YNO-2--------T", "NO2", "Norway 2"),
    ("10YNO-3--------J", "NO3", ""),
    ("10YNO-4--------9", "NO4", ""),
    ("10Y1001A1001A48H", "NO5", ""),
    ("10YPL-AREA-----S", "PL", "Poland"),
    ("10YPT-REN------W", "PT", "Portugal"),
    ("10YRO-TEL------P", "RO", ""),
    ("10YCS-SERBIATSOV", "RS", ""),
    ("10Y1001A1001A44P", "SE1", ""),
    ("10Y1001A1001A45N", "SE2", ""),
    ("10Y1001A1001A46L", "SE3", ""),
    ("10Y1001A1001A47J", "SE4", "Sweden 4"),
    ("10YSI-ELES-----O", "SI", "Slovenia"),
    ("10YSK-SEPS-----K", "SK", ""),
    ("10Y1001C--00100H", "XK", ""),
)
ZONE_NAMES = {code: name for code, _, name in _ZONES if name}
# SMARD's German headers, by the name after `BZN|`. Its English ones are those of an XML series.
_GERMAN_NAMES = {
    "AT": "Österreich",
    "BE": "Belgien",
    "CH": "Schweiz",
    "CZ": "Tschechien",
    "DE-AT-LU": "DE/AT/LU",
    "DE-LU": "Deutschland/Luxemburg",
    "DK1": "Dänemark 1",
    "DK2": "Dänemark 2",
    "FR": "Frankreich",
    "HU": "Ungarn",
    "IT-North": "Italien (Nord)",
    "NL": "Niederlande",
    "NO2": "Norwegen 2",
    "PL": "Polen",
    "SE4": "Schweden 4",
    "SI": "Slowenien",
}
_CODES = {
    alias.lower(): code
    for code, short_name, name in _ZONES
    for alias in (code, f"BZN|{short_name}", name or code, _GERMAN_NAMES.get(short_name, code))
}
_SEQUENCE_SUFFIX = re.compile(r"(.*?)(?:(?: sequence)* (\d))?")


def find_auction(series_name: str) -> tuple[str, int] | None:
    """Return the zone's code and the auction's sequence number, or None for any other name."""
    name = series_name.lower()
    if name in _CODES:
        return _CODES[name], 1
    match = _SEQUENCE_SUFFIX.fullmatch(name)
    return (_CODES[match[1]], int(match[2])) if match and match[1] in _CODES else None
