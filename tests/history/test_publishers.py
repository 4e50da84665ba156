"""Exports of AEMO, SMARD and ENTSO-E, and the NEM12 and Green Button meter formats."""

from pathlib import Path

import numpy as np
import pytest
from nemreader import NEMFile

from cerise.errors import InputError
from cerise.learning.history.readers import ReadOptions, read_file
from cerise.learning.history.series import SeriesKind
from tests.history.support import (
    describe_series,
    format_nem12,
    format_nem12_day,
    parse_time,
    read_text,
    write_text,
)

SHARED_DIRECTORY = Path(__file__).parents[3] / "shared" / "data"
SMARD_2024 = "Gro_handelspreise_202312310000_202501010000_Stunde.csv"
SMARD_2022 = "Gro_handelspreise_202201010000_202201072359.csv"
NEM12_ARCHIVE = "NEM12#000000000000002#CNRGYMDP#NEMMCO.zip"
AEMO_2024 = "PRICE_AND_DEMAND_202402_NSW1.csv"
GREEN_BUTTON = "TestGBDataHourlyNineDaysBinnedDaily.xml"


@pytest.mark.skipif(not SHARED_DIRECTORY.exists(), reason="the sample exports are absent")
@pytest.mark.parametrize(
    ("file_name", "name", "unit", "count", "first_start", "total"),
    [
        (AEMO_2024, "NSW1 RRP", "AUD/MWh", 8352, "2024-01-31T14", 932_595.75),
        (SMARD_2024, "Deutschland/Luxemburg", "EUR/MWh", 8808, "2023-12-30T23", 689_887.37),
        (SMARD_2024, "Frankreich", "EUR/MWh", 8808, "2023-12-30T23", 509_856.94),
        (SMARD_2022, "Deutschland/Luxemburg", "EUR/MWh", 168, "2021-12-31T23", 19_898.46),
        ("BE_60M.xml", "Belgium", "EUR/MWh", 24, "2024-10-07T22", 1691.96),
        (NEM12_ARCHIVE, "NEM1202022 E1", "kWh", 192, "2005-03-31T14", 358_797.395),
        ("Example_NEM12_multiple_meters.csv", "NDDD001888 K2", "varh", 192, "2003-12-03T14", 9600),
        (GREEN_BUTTON, "Green Button Sample Data File", "Wh", 216, "2014-01-01T05", 199_563),
        ("../prices_europe_hourly.csv.gz", "DE_LU", "", 13_175, "2024-02-29T23", 1_106_545.87),
    ],
)
def test_sample_export_has_its_reference_values(
    file_name: str, name: str, unit: str, count: int, first_start: str, total: float
) -> None:
    path = SHARED_DIRECTORY / "exports" / file_name
    (series,) = read_file(path, ReadOptions(series_names=(name,)))
    assert (series.unit, series.count_values(), len(series.values)) == (unit, count, count)
    assert series.first_start == parse_time(f"{first_start}:00Z")
    assert series.values.sum() == pytest.approx(total, abs=1e-3)


@pytest.mark.parametrize("minutes", [15, 60])
@pytest.mark.parametrize(
    ("header", "row_format"),
    [
        (
            "Datum von;Datum bis;Frankreich [€/MWh] Originalauflösungen",
            "27.10.2024 {hour:02}:{minute:02};27.10.2024 23:00;1.00{index},5",
        ),
        ("Datum;Uhrzeit;Frankreich[€/MWh]", "27.10.2024;{hour:02}:{minute:02};1.00{index},5"),
        (
            "Datum;Anfang;Ende;Frankreich [€/MWh]",
            "27.10.2024;{hour}:{minute:02};23:00;100{index},5",
        ),
        (
            "Start date;End date;France [€/MWh] Calculated resolutions",
            "Oct 27, 2024 {hour12}:{minute:02} AM;Oct 27, 2024 11:00 PM;1,00{index}.5",
        ),
        ("Date;Time of day;France[€/MWh]", "Oct 27, 2024;{hour12}:{minute:02} AM;1,00{index}.5"),
        (
            '"MTU (CET/CEST)","Day-ahead Price [EUR/MWh]","Currency","BZN|FR"',
            '"27.10.2024 {hour:02}:{minute:02} - 27.10.2024 23:00","100{index}.5","EUR"',
        ),
        (
            "MTU (CET/CEST),Area,Sequence,Day-ahead Price (EUR/MWh),Intraday Price (EUR/MWh)",
            "27/10/2024 {hour:02}:{minute:02}:00 - 27/10/2024 23:00:00,BZN|FR,,100{index}.5,",
        ),
    ],
)
def test_european_layouts_across_the_autumn_clock_change(
    tmp_path: Path, header: str, row_format: str, minutes: int
) -> None:
    rows = [
        row_format.format(hour=hour, hour12=hour or 12, minute=minute, index=index)
        for index, hour in enumerate([0, 1, 2, 2, 3])
        for minute in range(0, 60, minutes)
    ]
    (series,) = read_text(tmp_path, "\n".join([header, *rows]))
    expected_values = np.repeat(1000.5 + np.arange(5), 60 // minutes).tolist()
    start = parse_time("2024-10-26T22:00Z")
    assert describe_series(series)[1:] == ("EUR/MWh", start, minutes, expected_values)
    assert series.kind is SeriesKind.PRICE and series.is_public
    assert series.name in ("Frankreich", "France", "BZN|FR")


@pytest.mark.parametrize(
    "header",
    [
        "Datum von;Belgien [€/MWh];Vertrag [€/MWh]",
        "MTU (UTC);Day-ahead Price [EUR/MWh];Contract [EUR/MWh]",
    ],
)
def test_column_added_to_a_publishers_file_is_not_public(tmp_path: Path, header: str) -> None:
    text = "\n".join([header, "01.01.2024 01:00;5;6", "01.01.2024 02:00;7;8"])

    assert [series.is_public for series in read_text(tmp_path, text)] == [True, False]


def test_smard_daily_export_is_too_coarse(tmp_path: Path) -> None:
    rows = [f"0{day}.01.2024;0{day + 1}.01.2024;5,5" for day in (1, 2, 3)]
    with pytest.raises(InputError, match="too coarse"):
        read_text(tmp_path, "\n".join(["Datum von;Datum bis;Belgien [€/MWh]", *rows]))


def test_smard_national_totals_are_not_site_loads(tmp_path: Path) -> None:
    header = "Datum von;Datum bis;Netzlast [MWh] Originalauflösungen"
    rows = [f"01.01.2024 0{hour}:00;01.01.2024 0{hour + 1}:00;40.170,25" for hour in (1, 2)]
    (series,) = read_text(tmp_path, "\n".join([header, *rows]))
    assert (series.kind, series.values.tolist()) == (SeriesKind.OTHER, [40_170.25] * 2)


def test_aemo_half_hourly_stamps_mark_the_interval_end(tmp_path: Path) -> None:
    rows = [
        f'VIC1,"2019/01/01 {time}",4000,{price},TRADE'
        for time, price in (("00:30", 1), ("01:00", 2))
    ]
    price, demand = read_text(
        tmp_path, "\n".join(["REGION,SETTLEMENTDATE,TOTALDEMAND,RRP,PERIODTYPE", *rows])
    )
    start = parse_time("2018-12-31T14:00Z")
    assert describe_series(price) == ("VIC1 RRP", "AUD/MWh", start, 30, [1.0, 2.0])
    assert price.is_public and demand.kind is SeriesKind.OTHER


def format_entsoe(*periods: tuple[str, int, dict[int, float]], curve: str = "A03") -> str:
    """Each period is its resolution, the first of its two hours, and its prices by position."""
    blocks = [
        "<TimeSeries><in_Domain.mRID>10YFR-RTE------C</in_Domain.mRID>"
        "<currency_Unit.name>EUR</currency_Unit.name>"
        f"<price_Measure_Unit.name>MWH</price_Measure_Unit.name><curveType>{curve}</curveType>"
        f"<Period><timeInterval><start>2025-10-01T0{hour}:00Z</start>"
        f"<end>2025-10-01T0{hour + 2}:00Z</end></timeInterval><resolution>{resolution}</resolution>"
        + "".join(
            f"<Point><position>{position}</position><price.amount>{price}</price.amount></Point>"
            for position, price in prices.items()
        )
        + "</Period></TimeSeries>"
        for resolution, hour, prices in periods
    ]
    tag = "Publication_MarketDocument"
    return f'<{tag} xmlns="urn:example"><type>A44</type>{"".join(blocks)}</{tag}>'


@pytest.mark.parametrize(
    ("curve", "expected"), [("A03", [5, 5, 0, 0, 0, 7, 7, 7]), ("A01", [5, None, 0, None, None, 7])]
)
def test_entsoe_omitted_positions(tmp_path: Path, curve: str, expected: list[float]) -> None:
    (series,) = read_text(tmp_path, format_entsoe(("PT15M", 0, {1: 5, 3: 0, 6: 7}), curve=curve))
    start = parse_time("2025-10-01T00:00Z")
    assert describe_series(series) == ("France", "EUR/MWh", start, 15, expected)


@pytest.mark.parametrize(("hour", "name"), [(2, "France"), (0, "France PT15M")])
def test_entsoe_second_resolution_is_separate_only_if_it_overlaps(
    tmp_path: Path, hour: int, name: str
) -> None:
    text = format_entsoe(("PT60M", 0, {1: 5}), ("PT15M", hour, {1: 6}))
    actual = [(series.name, series.values.sum()) for series in read_text(tmp_path, text)]
    assert actual == [(name, 48), ("France", 10)]


def test_entsoe_withdrawn_document_is_refused(tmp_path: Path) -> None:
    status = "</type><docStatus><value>A13</value></docStatus>"
    with pytest.raises(InputError, match="withdrawn"):
        read_text(tmp_path, format_entsoe(("PT60M", 0, {1: 5})).replace("</type>", status))


def test_entsoe_document_has_public_prices(tmp_path: Path) -> None:
    (series,) = read_text(tmp_path, format_entsoe(("PT60M", 0, {1: 5.0})))

    assert series.is_public


def format_green_button(*reading_types: str, duration: int = 900) -> str:
    """Return a feed with one meter reading per reading type. Blocks precede their descriptions."""
    entries = []
    for index, reading_type in enumerate(reading_types):
        link = f"/UsagePoint/1/MeterReading/{index}"
        readings = "".join(
            f"<e:IntervalReading><e:timePeriod><e:duration>{duration}</e:duration><e:start>"
            f"{1_700_002_800 + duration * position}</e:start></e:timePeriod>"
            f"<e:value>{index + 1}000</e:value></e:IntervalReading>"
            for position in (0, 2)
        )
        entries += [
            f'<link rel="up" href="{link}/IntervalBlock"/>'
            f"<content><e:IntervalBlock>{readings}</e:IntervalBlock></content>",
            f'<link rel="self" href="{link}"/><link rel="related" href="/ReadingType/{index}"/>'
            "<content><e:MeterReading/></content>",
            f'<link rel="self" href="/ReadingType/{index}"/>'
            f"<content><e:ReadingType>{reading_type}</e:ReadingType></content>",
        ]
    entries.append(
        '<link rel="self" href="/UsagePoint/1"/><title>Depot</title>'
        "<content><e:UsagePoint/></content>"
    )
    body = "".join(f"<entry>{entry}</entry>" for entry in entries)
    return (
        f'<feed xmlns="http://www.w3.org/2005/Atom" xmlns:e="http://naesb.org/espi">{body}</feed>'
    )


def test_green_button_applies_each_reading_type(tmp_path: Path) -> None:
    load, export, gas = read_text(
        tmp_path,
        format_green_button(
            "<e:uom>72</e:uom><e:powerOfTenMultiplier>-3</e:powerOfTenMultiplier>",
            "<e:uom>72</e:uom><e:flowDirection>19</e:flowDirection>",
            "<e:uom>169</e:uom><e:commodity>7</e:commodity>",
        ),
    )
    assert describe_series(load) == ("Depot", "Wh", 1_700_002_800, 15, [1.0, None, 1.0])
    assert describe_series(export) == ("Depot export", "Wh", 1_700_002_800, 15, [2e3, None, 2e3])
    assert [series.kind for series in (load, export, gas)] == ["load", "other", "other"]


def test_nem12_agrees_with_nemreader_except_for_null_data(tmp_path: Path) -> None:
    text = format_nem12(
        "200,NMI0000001,E1,1,E1,N1,M1,KWH,30,",
        format_nem12_day("20250101", 1.5, quality="V"),
        "400,1,40,A,,",
        "400,41,48,N,,",
        format_nem12_day("20250102", 0, quality="N"),
        format_nem12_day("20250103", 2.5, quality="S14"),
    )
    path = write_text(tmp_path, text)
    with path.open() as file:
        readings = NEMFile(path).parse_nem_file(file).readings["NMI0000001"]["E1"]
    expected = [None if each.quality_method == "N" else each.read_value for each in readings]
    (series,) = read_file(path)
    start = parse_time(f"{readings[0].t_start}+10:00")
    assert describe_series(series) == ("NMI0000001 E1", "kWh", start, 30, expected)
    assert expected.count(None) == 56


NEM12_CHANNEL = "200,NMI0000001,E1,1,E1,N1,M1,kWh,30,"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (format_nem12(NEM12_CHANNEL, format_nem12_day("20250101", 1, 47)), "line 3: expected 48"),
        (format_nem12(NEM12_CHANNEL, format_nem12_day("20250101", 1, 96)), "line 3: expected 48"),
        (format_nem12(NEM12_CHANNEL, format_nem12_day("20250101", 1))[:-5], "truncated"),
        (format_nem12(format_nem12_day("20250101", 1)), "line 2 .* out of order"),
        ("100,NEM13,202503010000,MDP,R\n250,NMI0000001\n900\n", "too coarse.*NEM13"),
        (format_green_button("<e:uom>72</e:uom>", duration=86_400), "too coarse"),
        (format_green_button(""), "ReadingType element has no uom"),
        (format_entsoe(("P1D", 0, {1: 5})), "too coarse"),
        (format_entsoe(("PT60M", 0, {3: 5})), "position 3"),
        (format_entsoe(("PT60M", 0, {1: 5})).replace("A44", "A65"), "'A65' is not supported"),
        (format_entsoe(("PT60M", 0, {1: 5}))[:-9], "not well-formed"),
        (
            "<Acknowledgement_MarketDocument><Reason><text>No matching data</text></Reason>"
            "</Acknowledgement_MarketDocument>",
            "No matching data",
        ),
        ('<!DOCTYPE feed [<!ENTITY a "b">]><feed>&a;</feed>', "entity declarations"),
        ("<feed>" + "<a>" * 100, "nested"),
        ("<html></html>", "neither"),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_export_gets_a_message_naming_the_cause(
    tmp_path: Path, text: str, message: str
) -> None:
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, text)


@pytest.mark.parametrize("text", ["00.30Z", "00:00.5Z"])
def test_entsoe_fraction_of_an_hour_or_minute_is_refused(tmp_path: Path, text: str) -> None:
    document = format_entsoe(("PT60M", 0, {1: 5})).replace("00:00Z", text)
    with pytest.raises(InputError, match="is not a time"):
        read_text(tmp_path, document)
