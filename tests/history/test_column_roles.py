"""Only a site's mean consumption is a load, whatever the headers' words and the rows' order."""

import pytest

from cerise.errors import InputError
from cerise.learning.history.mappings import Column, ColumnMapping, MappingRequiredError
from cerise.learning.history.series import SeriesKind
from tests.history.support import read_text

TIMES = [f"2026-12-0{1 + hour // 24} {hour % 24:02}:00" for hour in range(48)]


def format_table(header, cells):
    return "\n".join([f"start_utc,{header}", *(f"{time},{cells}" for time in TIMES)])


def read_kinds(directory, text, **options):
    return {series.name: series.kind for series in read_text(directory, text, **options)}


def read_loads(directory, text, **options):
    return {
        series.name: series.values[-1]
        for series in read_text(directory, text, **options)
        if series.kind is SeriesKind.LOAD
    }


def read_proposed_loads(directory, text, **options):
    """Assert that the table needs a mapping, and return the loads of the proposed one."""
    with pytest.raises(MappingRequiredError):
        read_text(directory, text, **options)
    return read_loads(directory, text, accept_mapping=True, **options)


def read_mapped_loads(directory, header, expected, **options):
    """Like `read_proposed_loads`, with a mapping of the columns that have `expected` values."""
    text = format_table(header, "1,2")
    with pytest.raises(MappingRequiredError):
        read_text(directory, text, **options)
    roles = ["load" if value in expected else "ignored" for value in (1, 2)]
    mapping = ColumnMapping(dict(zip(header.split(","), map(Column, roles), strict=True)))
    return list(read_loads(directory, text, mapping=mapping, **options).values())


PRICE_HEADERS = [
    "price_cents_kwh",
    "Preis in ct pro kWh",
    "pris_ore_kwh",
    "price_per_mwh",
    "spot_price_mwh",
    "Preis pro kWh",
    "Price (kWh)",
    "price / kWh",
]


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        ("LMP ($/MWh)", ("LMP", "$/MWh")),
        ("Price ($/kWh)", ("Price", "$/kWh")),
        ("Preis [€/MWh]", ("Preis", "EUR/MWh")),
        ("price_eur_per_mwh", ("price", "EUR/MWh")),
    ],
)
def test_price_keeps_its_stated_unit(tmp_path, header, expected):
    (series,) = read_text(tmp_path, format_table(header, "90"))

    assert (series.name, series.unit) == expected


@pytest.mark.parametrize("header", PRICE_HEADERS)
def test_price_per_energy_takes_the_unit_option(tmp_path, header):
    kinds = read_kinds(tmp_path, format_table(header, "90"), unit="EUR/MWh")

    assert list(kinds.values()) == [SeriesKind.PRICE]


@pytest.mark.parametrize(
    "header", [*PRICE_HEADERS, "co2_g_per_kwh", "Arbeitspreis [kWh]", "lmp_mwh", "rate_kwh"]
)
def test_amount_per_energy_is_not_the_load(tmp_path, header):
    text = format_table(f"load_kw,{header}", "5,90")

    assert read_loads(tmp_path, text, accept_mapping=True) == {"load": 5}


@pytest.mark.parametrize(
    "header",
    [
        "charge_kwh",
        "Price Street [kWh]",
        "Jasper kWh",
        "Leistung / kW",
        "PER_kwh",
        "Rate (kW)",
        "Wallbox Pro [kW]",
    ],
)
def test_load_with_a_similar_header_keeps_its_unit(tmp_path, header):
    assert list(read_loads(tmp_path, format_table(header, "5")).values()) == [5]


def test_site_whose_name_ends_in_price_is_a_load(tmp_path):
    text = format_table("Fisher-Price [kWh],Miller [kWh]", "1,2")

    assert read_proposed_loads(tmp_path, text) == {"Fisher-Price": 1, "Miller": 2}


@pytest.mark.parametrize("fuel", ["electricity", "Strom"])
@pytest.mark.parametrize("direction_cells", [("", ""), (",direction", ",import")])
def test_gas_after_the_first_rows_is_not_a_load(tmp_path, fuel, direction_cells):
    header, cell = direction_cells
    rows = [f"{time},{cells}{cell}" for cells in (f"m1,{fuel},5", "m2,gas,7") for time in TIMES]
    text = "\n".join([f"start_utc,meter,fuel,consumption_kwh{header}", *rows])

    assert read_kinds(tmp_path, text) == {"m1": SeriesKind.LOAD, "m2 gas": SeriesKind.OTHER}


@pytest.mark.parametrize("header", ["comment", "Bemerkung", "technician"])
def test_text_column_that_starts_empty_renames_no_site(tmp_path, header):
    text = format_table(f"site,energy_kwh,{header}", "depot,5,") + "text"

    assert read_loads(tmp_path, text) == {"depot": 5}


def test_number_in_a_column_that_starts_empty_is_not_dropped(tmp_path):
    with pytest.raises(InputError, match=r"'Gamyba'.*line 49.*--mapping"):
        read_text(tmp_path, format_table("site,energy_kwh,Gamyba", "depot,5,") + "7")


def test_unit_column_that_starts_empty_is_read(tmp_path):
    text = format_table("site,energy,unit", "depot,,").removesuffix(",") + "5,Wh"
    text += "\n2026-12-03 00:00,depot,6,Wh"

    (series,) = read_text(tmp_path, text, unit="kWh")

    assert (series.name, series.unit) == ("depot", "Wh")


@pytest.mark.parametrize(
    ("unit", "marker"), [(" [kWh]", "no data"), (" [kWh]", "#N/V"), ("", "#NV"), ("", "--")]
)
def test_column_that_starts_with_an_unknown_marker_is_not_dropped(tmp_path, unit, marker):
    text = format_table(f"Hall A{unit},Hall B{unit}", f"5,{marker}").removesuffix(marker) + "7"

    with pytest.raises(InputError, match=r"'Hall B.*number on line 49"):
        read_text(tmp_path, text, unit="kWh")


def test_text_attribute_with_a_unit_is_ignored(tmp_path):
    text = format_table("energy_kwh,status_kwh", "5,valid")

    assert read_kinds(tmp_path, text) == {"energy": SeriesKind.LOAD}


@pytest.mark.parametrize("register", ["Mid-peak", "Super off-peak", "Weekend"])
def test_further_tariff_register_is_added(tmp_path, register):
    header = f"On-peak usage [kWh],{register} usage [kWh],Off-peak usage [kWh]"

    assert read_loads(tmp_path, format_table(header, "1,2,4")) == {"consumption": 7}


def test_unknown_consumption_beside_tariff_registers_is_not_a_site(tmp_path):
    header = "Peak usage [kWh],Holiday usage [kWh],Off-peak usage [kWh]"

    assert read_proposed_loads(tmp_path, format_table(header, "1,2,4")) == {"consumption": 5}


@pytest.mark.parametrize(
    "label",
    [
        *("Stromproduktion", "Photovoltaik", "Gasverbrauch", "Erdgas"),
        *("Gesamtverbrauch", "Insgesamt", "Grand total"),
    ],
)
def test_production_gas_and_totals_are_not_sites(tmp_path, label):
    text = format_table(f"Halle A [kWh],Halle B [kWh],{label} [kWh]", "1,2,3")

    assert read_proposed_loads(tmp_path, text) == {"Halle A": 1, "Halle B": 2}


@pytest.mark.parametrize(
    "header",
    [
        "Avg Power (kW),Max Demand (kW)",
        "Avg Power (kW),Peak Demand (kW)",
        "Total [kWh],Estimated [kWh]",
        "Depot consumption [kWh],Max demand [kW]",
        "Power (kW),Peak Demand (kW)",
        "Avg Power (kW),Min Demand (kW)",
        "Mittelwert [kW],Maximalwert [kW]",
    ],
)
def test_mean_is_preferred_to_a_maximum_or_an_estimate(tmp_path, header):
    assert list(read_proposed_loads(tmp_path, format_table(header, "5,9")).values()) == [5]


@pytest.mark.parametrize(
    ("header", "cells", "expected"),
    [
        ("Peak usage [kWh],Off-peak usage (estimated) [kWh]", "1,2", {"consumption": 3}),
        ("site,energy_kwh,flag", "depot,1,", {"depot energy": 1}),
        ("site,energy_kwh,event", "depot,1,--", {"depot": 1}),
        ("site,energy_kwh,export_kwh", "depot,1,not metered", {"depot": 1}),
        ("Depot [kWh],Alarm", "1,--", {"Depot": 1}),
        ("Verbrauch Produktion [kWh]", "1", {"Verbrauch Produktion": 1}),
    ],
)
def test_load_is_kept_beside_similar_columns(tmp_path, header, cells, expected):
    assert read_loads(tmp_path, format_table(header, cells), unit="kWh") == expected


@pytest.mark.parametrize(
    ("header", "cells", "expected"),
    [
        ("Peak import [kW],Off-peak import [kW],Net [kW]", "1,2,9", {"consumption": 3}),
        ("Estimated usage,Rate", "1,9", {"Estimated usage": 1}),
        ("Avg Power,Peak Demand", "1,9", {"Avg Power": 1}),
        ("Day usage,Night usage,Avg rate", "1,2,9", {"consumption": 3}),
        ("Max demand [kW],Avg PF", "1,9", {"Max demand": 1}),
        ("Max demand [kW],Time of use", "1,9", {"Max demand": 1}),
        ("Verbrauch,Produktion", "1,9", {"Verbrauch": 1}),
        ("Max demand,Rate", "1,9", {"Max demand": 1}),
    ],
)
def test_load_is_proposed_beside_similar_columns(tmp_path, header, cells, expected):
    assert read_proposed_loads(tmp_path, format_table(header, cells), unit="kWh") == expected


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        ("Meter 1 Avg (kW),Meter 1 Min (kW)", [1]),
        ("Depot (kWh),Depot Max Demand (kW)", [1]),
        ("Depot consumption,Max demand [kW]", [1]),
        ("Max Consumption (kWh),Anna Consumption (kWh)", [1, 2]),
        ("Verbrauch ohne Photovoltaik (kWh),Verbrauch Lager (kWh)", [1, 2]),
        ("Depot mean [kW],Depot max [kW]", [1]),
        ("Depot mean [kW],Depot peak [kW]", [1]),
        ("depot_mean_kw,depot_min_kw", [1]),
        ("Avg power 15 min [kW],Max power 15 min [kW]", [1]),
    ],
)
def test_site_names_are_told_from_statistics_and_generation(tmp_path, header, expected):
    assert read_mapped_loads(tmp_path, header, expected, unit="kW") == expected


def test_type_of_a_site_does_not_leave_it_out(tmp_path):
    rows = [f"{time},{cells}" for cells in ("a,Office,5", "b,Production,7") for time in TIMES]
    text = "\n".join(["start_utc,site,type,energy_kwh", *rows])

    assert read_loads(tmp_path, text) == {"a": 5, "b": 7}


@pytest.mark.parametrize(
    ("header", "ignored_headers"),
    [("Depot [kWh],Comment", []), ("Usage [kWh],Peak demand (kW)", ["Peak demand (kW)"])],
)
def test_late_number_in_a_column_that_is_no_load_is_ignored(tmp_path, header, ignored_headers):
    text = format_table(header, "5,--").removesuffix("--") + "7"
    mapping = ColumnMapping({each: Column("ignored") for each in ignored_headers})

    assert list(read_loads(tmp_path, text, mapping=mapping).values()) == [5]


def test_column_named_produktion_is_ambiguous(tmp_path):
    text = format_table("Halle A [kWh],Halle B [kWh],Produktion [kWh]", "1,2,3")

    with pytest.raises(MappingRequiredError, match=r"'Produktion \[kWh\]'"):
        read_text(tmp_path, text)


@pytest.mark.parametrize("header", ["heating,consumption_kwh", "fuel,electricity_kwh"])
def test_site_that_heats_with_gas_keeps_its_electricity(tmp_path, header):
    rows = [f"{time},{cells}" for cells in ("a,Electric,5", "b,Gas,7") for time in TIMES]

    assert read_loads(tmp_path, "\n".join([f"start_utc,site,{header}", *rows])) == {"a": 5, "b": 7}


def format_green_button(*reading_types):
    """Return a feed of one usage point, given (flowDirection, uom) for each reading."""
    entries = [
        '<link rel="self" href="/point/1"/><title>Depot</title><content><UsagePoint/></content>'
    ]
    for index, (flow, unit_code) in enumerate(reading_types):
        entries += [
            f'<link rel="up" href="/reading/{index}/block"/><content><IntervalBlock>'
            "<IntervalReading><timePeriod><duration>3600</duration><start>1796083200</start>"
            "</timePeriod><value>5</value></IntervalReading></IntervalBlock></content>",
            f'<link rel="self" href="/reading/{index}"/><link rel="related" href="/type/{index}"/>'
            "<content><MeterReading/></content>",
            f'<link rel="self" href="/type/{index}"/><content><ReadingType><uom>{unit_code}</uom>'
            f"<flowDirection>{flow}</flowDirection></ReadingType></content>",
        ]
    return f"<feed>{''.join(f'<entry>{entry}</entry>' for entry in entries)}</feed>"


@pytest.mark.parametrize(
    ("reading_types", "series_names", "expected"),
    [
        ([(4, 72), (1, 72)], (), "Depot"),
        ([(1, 38), (1, 72)], (), "Depot"),
        ([(4, 72), (1, 72)], ("Depot net",), "Depot net"),
    ],
)
def test_usage_point_has_one_load(tmp_path, reading_types, series_names, expected):
    text = format_green_button(*reading_types)

    assert list(read_loads(tmp_path, text, series_names=series_names)) == [expected]


@pytest.mark.parametrize(
    ("zone", "matching", "conflicting"),
    [
        ("CET", "Europe/Berlin", "UTC"),
        ("CET", "+01:00", "Europe/London"),
        ("MEZ/MESZ", "Europe/Vienna", "Europe/Helsinki"),
        ("AEST", "Australia/Sydney", "Australia/Perth"),
        ("PDT", "America/Los_Angeles", "America/New_York"),
    ],
)
def test_abbreviated_zone_must_agree_with_the_option(tmp_path, zone, matching, conflicting):
    text = format_table("load_kw", "5").replace("start_utc", f"Time ({zone})")

    assert read_loads(tmp_path, text, timezone=matching) == {"load": 5}
    with pytest.raises(InputError, match=f"--timezone is {conflicting}"):
        read_text(tmp_path, text, timezone=conflicting)
