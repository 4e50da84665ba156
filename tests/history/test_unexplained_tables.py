"""What the importer cannot account for, or what differs from a saved decision, makes it ask."""

import sqlite3
from contextlib import closing
from datetime import datetime, timedelta
from itertools import permutations

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.formats.sections import list_title_words
from cerise.learning.history.importer import import_files
from cerise.learning.history.mappings import Column, ColumnMapping, MappingRequiredError
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.store import HistoryStore
from tests.history.support import describe_series, parse_time, read_text, write_text
from tests.support.known_bugs import KnownBugError, check_required_behavior

HEADER = "start_utc;Verbrauch [kW]"
ROW = "{time:%Y-%m-%d %H:%M};{value}"
VALUES = (5, 3, 8, 2, 7, 4)
FIRST_ID, SECOND_ID = (f"AT{number:031}" for number in (1, 2))


def format_rows(day, row=ROW, month=6):
    times = (datetime(2025, month, day) + timedelta(hours=hour) for hour in range(len(VALUES)))
    return [row.format(time=time, value=value) for time, value in zip(times, VALUES, strict=True)]


class Importer:
    def __init__(self, directory):
        self.directory, self.store = directory, HistoryStore(directory / "history")

    def import_lines(self, *lines, name=None, region=None, replace_values=False, **options):
        """Return the last value of each imported series."""
        path = write_text(self.directory, "\n".join(lines))
        arguments = {"name": name, "region": region, "replace_values": replace_values}
        report = import_files(self.store, [path], ReadOptions(**options), **arguments)
        return {each.name: self.store.read_series(each.name).values[-1] for each in report.series}

    def expect_error(self, message, *lines, **options):
        before = self.store.list_series()
        with pytest.raises(InputError, match=message):
            self.import_lines(*lines, **options)
        assert self.store.list_series() == before


@pytest.fixture
def importer(tmp_path):
    return Importer(tmp_path)


@pytest.mark.parametrize("is_mapped", [False, True])
@pytest.mark.parametrize(
    ("first", "second"),
    [
        (f"ZP-Nummer;{FIRST_ID}", f"ZP-Nummer;{SECOND_ID}"),
        ("Kundennummer;1234567", "Kundennummer;1234568"),
        ("Richtung;Netzbezug", "Richtung;Abgabe"),
        ("Retning: A+", "Retning: A-"),
        ("OBIS;1-1:1.8.0", "OBIS;1-1:2.8.0"),
        ("Lastgang Halle 1", "Lastgang Halle 2"),
        ("Standort;Graz", "Standort;Linz"),
        ("Site: depot-7", "Site: depot-8"),
        ("Zählernummer;4711", "Zählernummer;4712"),
        ("MPAN: 20 0002 1234 567", "MPAN: 20 0002 9876 543"),
        ("Zählernummer: 1 ESY11 6012 3456", "Zählernummer: 1 ESY11 6098 7654"),
        ("Account number: 12-03-45", "Account number: 12-04-46"),
        ("Kundennummer: 20250117", "Kundennummer: 20250118"),
        ("Halle 1 Nord", "Halle 2 Nord"),
        ("Halle 1 Juni 2025", "Halle 2 Juli 2025"),
        ("Halle 1 Zähler 1", "Halle 1 Zähler 2"),
        ("Charger #3", "Charger #4"),
        ("Charger 50 kW", "Charger 150 kW"),
        ("Store 2014 (Leeds)", "Store 3310 (Leeds)"),
        ("Hall 2.1", "Hall 2.2"),
        ("Lastgang Depot", "Lastgang Einspeisung Depot"),
        ("Unit: kWh Meter: 60123456", "Unit: kWh Meter: 60987654"),
        ("Stromverbrauch 1.01", "Stromverbrauch 2.04"),
        ("Consumption 4711.1", "Consumption 4711.2"),
        ("High Peak 1.1", "High Peak 1.2"),
        ("Meter: 12-03-2001", "Meter: 12-04-2001"),
        ("Meter;12-03-2001", "Meter;12-04-2001"),
        ("Main meter 12-03-2001", "Main meter 12-04-2001"),
        ("Filiale;4711 kWh", "Filiale;4712 kWh"),
        ("Verbrauch;1.01", "Verbrauch;2.04"),
        ("Energy consumption;1.01", "Energy consumption;2.04"),
        ("Strom-Verbrauch;1.01;W-Bau", "Strom-Verbrauch;2.04;W-Bau"),
        ("Consumption;1.01;Hall", "Consumption;1.02;Hall"),
        ("Verbrauch Raum;1,01", "Verbrauch Raum;2,04"),
        ("Building 2 consumption;1.01", "Building 2 consumption;2.04"),
        ("Verbrauch;1.01;W Bau", "Verbrauch;2.04;W Bau"),
        ("Energy usage for address: 120 W Main St", "Energy usage for address: 340 W Main St"),
        ("Usage: 120 W. Main St", "Usage: 340 W. Main St"),
        ("Charger power rating: 22 kW", "Charger power rating: 150 kW"),
        ("Total of room;1.01", "Total of room;2.04"),
        ("Total of meter: 4711 kWh", "Total of meter: 4712 kWh"),
        ("Number of meter: 4711", "Number of meter: 4712"),
        ("Rated power: 22 kW", "Rated power: 150 kW"),
        ("Anschlussleistung [kW];3,7", "Anschlussleistung [kW];7,4"),
        ("Charger power rating: 3.7 kW", "Charger power rating: 7.4 kW"),
        ("Contract demand: 500 kW", "Contract demand: 630 kW"),
        ("Usage for 2010 Main St", "Usage for 2012 Main St"),
        ("Usage: 120 W 5th Ave", "Usage: 340 W 5th Ave"),
        ("Address: 12 March Road", "Address: 14 March Road"),
        ("Asset tag: 101", "Asset tag: 102"),
        ("Serial: 2024-01-123", "Serial: 2024-02-123"),
        ("Device: 00:11:22:33:44:55", "Device: 00:11:22:33:44:56"),
        ("IP: 10.1.1.20", "IP: 10.1.1.21"),
        ("Rack 1.2.10", "Rack 1.2.11"),
        ("Meter_2024_01", "Meter_2024_02"),
        ("Charger CP_2024_01_05", "Charger CP_2024_01_06"),
        ("Building 2024_01", "Building 2024_02"),
        ("Logger 2024_01_123", "Logger 2024_02_123"),
        ("State: SA", "State: MO"),
        ("Contact: Jan Meyer", "Contact: Mai Meyer"),
    ],
)
def test_title_of_another_meter_needs_a_name(importer, first, second, is_mapped):
    options = {"accept_mapping": is_mapped}
    importer.import_lines(first, HEADER, *format_rows(1), **options)

    importer.expect_error("another meter", second, HEADER, *format_rows(2), **options)

    assert importer.import_lines(second, HEADER, *format_rows(2), name="B") == {"B": 4}
    importer.expect_error("another meter", second, HEADER, *format_rows(3))
    importer.import_lines(second, HEADER, *format_rows(3), name="Verbrauch")
    for day, title in enumerate((first, second), 4):
        assert importer.import_lines(title, HEADER, *format_rows(day)) == {"Verbrauch": 4}


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="it reads as a statistic or a month")
@pytest.mark.parametrize(
    ("first", "second"),
    [("Max power: 22 kW", "Max power: 150 kW"), ("Load_2024_01", "Load_2024_02")],
)
def test_meters_that_differ_in_a_masked_part_are_told_apart(first, second):
    first_words, second_words = (list_title_words([[each]]) for each in (first, second))

    with check_required_behavior():
        assert first_words != second_words


@pytest.mark.parametrize(
    "template",
    [
        "Lastgang [kWh] Zähler: {}",
        "Lastgang [kWh];{}",
        "15-Minuten-Werte;{}",
        "Gesamtzähler: {}",
        "Mittelspannungszähler;{}",
        "Unit: kWh, NMI: {}",
        "Consumption (kWh) for MPAN: {}",
        "Total consumption meter: {}",
        "Total consumption of store: {}",
        "High Peak;{}",
        "Filiale;{}",
        "Halle {} Werte",
        "Building {} kWh",
        "{} Main Street",
        "Ladepunkt: {}.1",
        "Halle W{}",
        "Feeder Q{}",
    ],
)
def test_number_that_may_be_an_id_is_not_masked(template):
    numbers = (1, 2, 2014, 2031, 4711, 4712, 20250117, 20250118, 60123456, 60987654)

    word_sets = [set(list_title_words([template.format(each).split(";")])) for each in numbers]

    assert all(first - second for first, second in permutations(word_sets, 2))


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("Beginn;01.06.2025", "Beginn;01.07.2025"),
        ("Lastgang Juni 2025", "Lastgang Juli 2025"),
        ("Generated 2025-06-02T10:11:12Z", "Generated 2025-07-02T08:00:59Z"),
        ("Summe;12345,678 kWh", "Summe;23456 kWh"),
        ("Week 23, 1 June to 7 June", "Week 24, 8 June to 14 June"),
        ("Anzahl Werte;720", "Anzahl Werte;744"),
        ("Report", "REPORT;corrected"),
        ("Report", "Report;Generated on 2 July 2025 at 8:15 am"),
        ("Halle 1, 01.06.2025-30.06.2025", "Halle 1, 01.07.2025-31.07.2025"),
        ("Meter 7 06/01/2025 00:00", "Meter 7 07/01/2025 00:15"),
        ("Zeitraum;1.-7. Juni 2025", "Zeitraum;8.-14. Juli 2026"),
        ("Usage for June 1, 2025", "Usage for July 2nd, 2026"),
        ("Jahr;2025", "Jahr;2026"),
        ("Lastgang Q4 2025", "Lastgang Q1 2026"),
        ("Lastgang KW 23/2025", "Lastgang KW 1/2026"),
        ("Lastgang 2025-06", "Lastgang 2025-07"),
        ("Export date;20250602_1011", "Export date;20250702_0800"),
        ("Page 1 of 2", "Page 2 of 3"),
        ("Maximum;12,5 kW", "Maximum;1.013 kW"),
        ("Verbrauch [kWh];1234", "Verbrauch [kWh];99,5"),
        ("Verbrauch;06.2026", "Verbrauch;07.2026"),
        ("Export;2026.06", "Export;2026.07"),
        ("Total consumption;512.5", "Total consumption;498.1"),
        ("Verbrauch;1.234,5", "Verbrauch;1.300,1"),
        ("Consumption: 999.5", "Consumption: 1,234.5"),
        ("Total 1234.5", "Total 99.5"),
        ("Cost: £123.45", "Cost: £99"),
        ("Energy report by site - 2026-06-01", "Energy report by site - 2026-06-02"),
        ("Lastgang für Zähler;01.06.2025", "Lastgang für Zähler;01.07.2025"),
        ("Downloaded 2 June 2026", "Downloaded 3 June 2026"),
        ("June 1 - 30, 2025", "July 1 - 31, 2025"),
        ("UTC+1", "UTC+2"),
        ("Erstellt 02.07.2025 10.15 Uhr", "Erstellt 02.08.2025 9.40 Uhr"),
        ("Datum;20250602", "Datum;20250702"),
        ("Depot North 01.06.25", "Depot North 01.07.25"),
        ("Depot North Mo 02.06.2025", "Depot North Di 03.06.2025"),
        ("June 2025 Depot North", "July 2025 Depot North"),
        ("Depot North, June consumption", "Depot North, July consumption"),
        ("Lastgang Juni", "Lastgang Juli"),
        ("Exportdatum: 1.6.26", "Exportdatum: 1.7.26"),
        ("Stand: 1.6.26", "Stand: 1.7.26"),
        ("April interval data", "May interval data"),
        ("Generated 1 June by admin", "Generated 1 July by admin"),
        ("Consumption usage_2025_06.csv", "Consumption usage_2025_07.csv"),
        ("usage_2025_06_01.csv", "usage_2025_07_01.csv"),
        ("Depot North for 2025", "Depot North for 2026"),
        ("Lastgang 1.6.25 bis 30.6.25", "Lastgang 1.7.25 bis 31.7.25"),
    ],
)
def test_title_of_another_period_needs_no_option(importer, first, second):
    meter = f"ZP-Nummer;{FIRST_ID}"
    importer.import_lines(meter, first, HEADER, *format_rows(1), accept_mapping=True)

    assert importer.import_lines(meter, second, HEADER, *format_rows(2)) == {"Verbrauch": 4}


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("Peak load: 512 kW", "Peak load: 498 kW"),
        ("Total for period: 512 kWh", "Total for period: 498 kWh"),
        ("Number of records: 2880", "Number of records: 2976"),
        ("Summe Wirkarbeit;512,5", "Summe Wirkarbeit;498,1"),
        ("Highest demand this month;1,512 kW", "Highest demand this month;498 kW"),
        ("Verbrauch;1234.56;kWh gesamt", "Verbrauch;987.12;kWh gesamt"),
        ("Energy cost;123.45;EUR incl. VAT", "Energy cost;99.10;EUR incl. VAT"),
        ("Anzahl der Messwerte;35040", "Anzahl der Messwerte;35136"),
        ("Demand in period: 512 kW", "Demand in period: 498 kW"),
        ("Höchste Leistung im Zeitraum: 512 kW", "Höchste Leistung im Zeitraum: 498 kW"),
        ("Spitzenleistung;512,5 kW", "Spitzenleistung;498,1 kW"),
        ("Monatshöchstleistung: 512 kW", "Monatshöchstleistung: 498 kW"),
        ("Pmax: 512.5 kW", "Pmax: 498.1 kW"),
        ("Avg power: 512 kW", "Avg power: 498 kW"),
        ("Billing demand: 512 kW", "Billing demand: 498 kW"),
        ("Peak: 512 W at 14:00", "Peak: 498 W at 15:00"),
    ],
)
def test_labelled_total_is_masked(first, second):
    first_words, second_words = (list_title_words([each.split(";")]) for each in (first, second))

    assert first_words == second_words


@pytest.mark.parametrize("name", [None, "Hall"])
@pytest.mark.parametrize(
    "title",
    [
        "Energierichtung;Einspeisung",
        "Lastgang Einspeisung Depot Nord",
        "Load profile, Depot North, generation",
        "Einheit: kWh",
        "All values in MWh",
        "Depot North (kWh);corrected",
    ],
)
def test_title_that_contradicts_a_saved_mapping_needs_a_decision(importer, title, name):
    header = "start_utc;Wert"
    importer.import_lines(header, *format_rows(1), unit="kW", accept_mapping=True, name=name)

    importer.expect_error("--accept-mapping", title, header, *format_rows(2), name=name)

    importer.import_lines(title, header, *format_rows(2), unit="kW", accept_mapping=True, name=name)
    assert importer.import_lines(title, header, *format_rows(3), name=name) == {name or "Wert": 4}


def test_first_title_with_another_quantity_among_other_words_needs_a_decision(importer):
    with pytest.raises(MappingRequiredError, match="title has 'generation"):
        importer.import_lines("Generation report for Depot North", "start_utc;kW", *format_rows(1))


@pytest.mark.parametrize(
    ("title", "label"),
    [
        ("Generated on 2025-06-02", "Wert"),
        ("Total: 12 MWh", "Wert"),
        ("Richmond VA", "Verbrauch"),
        (f"Meter;{FIRST_ID}", "Wert"),
        ("Energierichtung;Bezug", "Wert"),
    ],
)
def test_title_that_states_no_quantity_or_unit_needs_no_decision(importer, title, label):
    header = f"start_utc;{label}"
    importer.import_lines(header, *format_rows(1), unit="kW", accept_mapping=True)

    assert importer.import_lines(title, header, *format_rows(2)) == {label: 4}


def test_title_of_another_meter_between_the_rows_is_not_skipped(importer):
    lines = ["Site: depot-7", HEADER, *format_rows(1), "Site: depot-8", *format_rows(2)]

    importer.expect_error("line|row", *lines)


def test_mapping_of_an_earlier_release_adopts_its_next_title(importer):
    importer.import_lines("time;Halle [kW]", *format_rows(1), timezone="UTC", accept_mapping=True)
    with closing(sqlite3.connect(importer.store.path)) as connection:
        connection.executescript("DROP TABLE sources; DROP TABLE option_evidence")

    assert importer.import_lines(FIRST_ID, "time;Halle [kW]", *format_rows(2)) == {"Halle": 4}
    importer.expect_error("another meter", SECOND_ID, "time;Halle [kW]", *format_rows(3))


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("Zählpunkt", FIRST_ID, SECOND_ID),
        ("EAN", "871687120000000011", "871687120000000028"),
        ("Marktlokation", "41373559241", "51238696781"),
        ("Käyttöpaikka", "Halli A", "Halli B"),
        ("id", "7", "8"),
        ("Anlage", "1", "2"),
    ],
)
def test_ignored_column_merges_no_meters(importer, header, first, second):
    rows = [format_rows(day, f"{ROW};{cell}") for day, cell in enumerate((first, second), 1)]
    header_line = f"{HEADER};{header}"
    importer.expect_error("--name-column", header_line, *rows[0], *rows[1])
    assert importer.import_lines(header_line, *rows[0]) == {"Verbrauch": 4}

    importer.expect_error("another meter", header_line, *rows[1])

    assert importer.import_lines(header_line, *format_rows(3, f"{ROW};{first}"))
    actual = importer.import_lines(header_line, *rows[0], *rows[1], name_column=header)
    assert actual.keys() == {first, second}


def test_only_a_mapping_file_ignores_several_ids(importer):
    header = f"{HEADER};Zählpunkt"
    rows = [format_rows(day, f"{ROW};AT{day:031}") for day in range(1, 6)]
    importer.import_lines(header, *rows[0], accept_mapping=True)
    importer.expect_error("--name-column", header, *rows[1], *rows[2], name="Hall")

    mapping = ColumnMapping({"Zählpunkt": Column("ignored")})
    importer.import_lines(header, *rows[1], *rows[2], mapping=mapping)

    assert importer.import_lines(header, *rows[3], *rows[4]) == {"Verbrauch": 4}


def test_changing_text_column_asks_once(importer):
    header = f"{HEADER};Messart"
    rows = [format_rows(day, f"{ROW};{('gemessen', 'ersetzt')[day % 2]}") for day in range(1, 5)]
    importer.expect_error("--accept-mapping", header, *rows[0], *rows[1])

    importer.import_lines(header, *rows[0], *rows[1], accept_mapping=True)

    assert importer.import_lines(header, *rows[2], *rows[3]) == {"Verbrauch": 4}


def test_named_time_column_applies_to_all_readings(importer):
    header = "utc;load [kW];billed;price [EUR/MWh]"
    rows = format_rows(1, f"{ROW};2025-07-01 00:00;9")

    assert importer.import_lines(header, *rows, time_columns=("utc",)) == {"load": 4, "price": 9}


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("Status", "ok ok ok bad bad bad"),
        ("Messart", "gemessen gemessen ersetzt gemessen gemessen gemessen"),
        ("Beleg", "X100001 X100002 X100003 X100004 X100005 X100006"),
        ("Wochentag", "Montag Montag Montag Dienstag Dienstag Dienstag"),
        ("Aussen", "11 12 13 14 15 16"),
    ],
)
def test_column_that_describes_its_row_needs_no_option(importer, header, cells):
    for day, ordered in enumerate((cells.split(), cells.split()[::-1]), 1):
        rows = map(";".join, zip(format_rows(day), ordered, strict=True))

        assert importer.import_lines(f"{HEADER};{header}", *rows) == {"Verbrauch": 4}


@pytest.mark.parametrize("label", ["Dach Nord - Einspeiser", "Abgabe", "Eksport", "depot"])
def test_unknown_word_of_a_new_load_needs_a_decision(importer, label):
    header = f"start_utc;{label} [kW]"
    with pytest.raises(MappingRequiredError):
        importer.import_lines(header, *format_rows(1))

    importer.import_lines(header, *format_rows(1), series_names=(label,))
    assert importer.import_lines(header, *format_rows(2)) == {label: 4}


@pytest.mark.parametrize("name", [None, "Hall"])
@pytest.mark.parametrize("earlier_title", [None, "", "Meter 4711"])
@pytest.mark.parametrize(
    ("title", "word"),
    [
        ("Retning: Eksport", "eksport"),
        ("Lastgang Abgabe Juni 2025", "abgabe"),
        ("Register;B1", "b1"),
        ("Total oddanie: 512 kWh", "oddanie"),
        ("売電", "売電"),
    ],
)
def test_unknown_word_in_a_title_needs_a_decision(importer, title, word, earlier_title, name):
    header, options = "start_utc;Wert [kW]", {"name": name}
    if earlier_title is not None:
        importer.import_lines(earlier_title, header, *format_rows(1), **options)
    lines = [earlier_title or "", title, header]

    importer.expect_error(f"title has .*{word}.*--accept-mapping", *lines, *ROWS, **options)

    importer.import_lines(*lines, *ROWS, accept_mapping=True, **options)
    assert importer.import_lines(*lines, *format_rows(4), **options) == {name or "Wert": 4}


@pytest.mark.parametrize(
    ("title", "label"),
    [
        ("Energy to grid", "Value"),
        ("Energy delivered to the grid", "Value"),
        ("Register: 1-1:2.5.0", "Value"),
        ("", "To Grid"),
    ],
)
def test_direction_in_neutral_words_needs_a_decision(importer, title, label):
    """Case `to_grid_title_is_load`."""
    with pytest.raises(InputError):
        importer.import_lines(title, f"start_utc;{label} [kW]", *ROWS, name="depot")

    lines = "Energy from grid", "start_utc;Value [kW]", *ROWS
    assert importer.import_lines(*lines, name="depot") == {"depot": 4}


@pytest.mark.parametrize(
    "label",
    [
        "EnergyToGrid",
        "energy-to-grid",
        "Active energy (-)",
        "Active energy -",
        "1.0.2.8.0.255",
        "2.5.0",
        "Delivered to network",
        "Delivered by customer",
        "Terug levering",
        "Energy to net",
    ],
)
def test_header_that_may_state_a_direction_needs_a_decision(importer, label):
    """Case `export_header_is_load`."""
    with pytest.raises(InputError):
        importer.import_lines(f"start_utc;{label} [kW]", *ROWS)

    for load in ("EnergyFromGrid", "Energy delivered", "Usage to date", "1.8.0"):
        assert importer.import_lines(f"start_utc;{load} [kW]", *ROWS, name="A") == {"A": 4}


def test_title_with_the_stated_name_needs_no_decision(importer):
    lines = ["Site: Depot North", "start_utc;kW", *ROWS]

    assert importer.import_lines(*lines, name="depot-north") == {"depot-north": 4}


@pytest.mark.parametrize("word", ["Einheitstarif", "Grundpaket"])
def test_proposal_omits_no_consumption_beside_idle_registers(importer, word):
    header = f"start_utc;Verbrauch {word};Verbrauch Hochtarif;Verbrauch Niedertarif"

    actual = importer.import_lines(
        header, *format_rows(1, f"{ROW};0;0"), unit="kW", accept_mapping=True
    )

    assert actual == {"consumption": 4}


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("time;A [kW];time;B [kW]", ROW),
        ("Zeit A;A [kW];Zeit B;B [kW]", ROW),
        ("A [kW];time;B [kW];time", "{value};{time:%Y-%m-%d %H:%M}"),
        ("Datum;Zeit;A [kW];Datum;Zeit;B [kW]", "{time:%d.%m.%Y;%H:%M};{value}"),
    ],
)
def test_second_table_keeps_its_times(importer, header, row):
    rows, options = format_rows(1, row), {"timezone": "UTC", "accept_mapping": True}
    late_rows = [*rows[:-1], rows[-1].replace("05:00", "06:00")]

    lines = map(";".join, zip(rows, late_rows, strict=True))
    importer.expect_error("line 7: column 'B .kW.' has its own time", header, *lines, **options)

    lines = map(";".join, zip(rows, rows, strict=True))
    assert importer.import_lines(header, *lines, **options) == {"A": 4, "B": 4}


@pytest.mark.parametrize(
    ("decimal", "first", "same", "other"),
    [
        ("point", ".125", 4.125, ",125"),
        ("comma", ",125", 4.125, ".125"),
        ("comma", ".125", 4125, ",125"),
    ],
)
def test_saved_decimal_applies_only_to_its_mark(importer, decimal, first, same, other):
    importer.import_lines(
        HEADER, *format_rows(1, ROW + first), decimal=decimal, accept_mapping=True
    )

    assert importer.import_lines(HEADER, *format_rows(2, ROW + first)) == {"Verbrauch": same}
    importer.expect_error("--decimal", HEADER, *format_rows(3, ROW + other))
    assert importer.import_lines(HEADER, *format_rows(3, f"{ROW}{other[0]}5")) == {"Verbrauch": 4.5}


@pytest.mark.parametrize(("form", "days"), [("%d.%m.%Y", [2]), ("%d/%m/%Y", [2, 3])])
def test_saved_date_order_applies_only_to_its_dates(importer, form, days):
    row = "{time:%m/%d/%Y %H:%M};{value}"
    importer.import_lines(HEADER, *format_rows(1, row), date_order="mdy", accept_mapping=True)

    rows = [line for day in days for line in format_rows(day, row.replace("%m/%d/%Y", form))]
    importer.expect_error("--date-order", HEADER, *rows)

    importer.import_lines(HEADER, *format_rows(2, row), *format_rows(3, row))
    assert importer.store.read_series("Verbrauch").end == parse_time("2025-06-03T06:00Z")


@pytest.mark.parametrize(
    ("option", "saved", "corrected"),
    [("unit", "kW", "MW"), ("timezone", "UTC", "+01:00"), ("timestamps", "start", "end")],
)
def test_overridden_option_is_not_applied_again(importer, option, saved, corrected):
    header, options = "time;Verbrauch", {"unit": "kW", "timezone": "UTC", option: saved}
    importer.import_lines(header, *format_rows(1), **options, accept_mapping=True)
    importer.import_lines(header, *format_rows(1), **{option: corrected}, name="Other")
    importer.import_lines(header, *format_rows(2))

    importer.import_lines(header, *format_rows(2), **{option: corrected}, replace_values=True)

    importer.expect_error(f"--{option} with --accept-mapping", header, *format_rows(3))
    expected = importer.import_lines(
        header, *format_rows(4), **{option: corrected}, accept_mapping=True
    )
    assert importer.import_lines(header, *format_rows(5)) == expected


def test_renamed_series_continues_under_its_new_name(importer):
    mapping = ColumnMapping({"Verbrauch [kW]": Column("load", "Old")})
    importer.import_lines(FIRST_ID, HEADER, *format_rows(1), mapping=mapping)

    importer.store.rename_meter("Old", "New", {})

    importer.expect_error("another meter", SECOND_ID, HEADER, *format_rows(2))
    assert importer.import_lines(FIRST_ID, HEADER, *format_rows(2)) == {"New": 4}


def test_removed_series_leaves_no_title(importer):
    importer.import_lines("Kunde;Musterbetrieb", HEADER, *format_rows(1))

    importer.store.remove_series(["Verbrauch"])

    assert b"musterbetrieb" not in importer.store.path.read_bytes()


def format_blocks(title, header=None):
    lines = []
    for day, weekday in ((2, "Montag"), (3, "Dienstag")):
        lines += [
            title.format(day=day, weekday=weekday),
            *filter(None, [header]),
            *format_rows(day),
        ]
    return lines


ROWS = [*format_rows(2), *format_rows(3)]


@pytest.mark.parametrize(
    "lines",
    [
        [HEADER.replace("[kW]", "(in kW)"), *ROWS],
        [f"Zähler;{HEADER}", *(f";{row}" for row in ROWS)],
        [f"{HEADER};;", *(row + ";" * (index % 4) for index, row in enumerate(ROWS))],
        [f"{HEADER};;", *(f"{row};;" for row in ROWS), "2025-06-03 06:00;;"],
        [f"{HEADER};Status", f"{ROWS[0]};ok", *ROWS[1:]],
        format_blocks("Bezug;0{day}.06.2025;0{day}.06.2025;Lastgang", HEADER),
        format_blocks("{weekday}, {day}. Juni 2025", HEADER),
        [HEADER, *format_blocks("{weekday}, {day}. Juni 2025")],
        [HEADER, *format_blocks("{weekday};")],
        [HEADER, *format_blocks("0{day}.06.2025")],
        [HEADER, *format_blocks("Readings of 2025-06-0{day}")],
    ],
)
def test_ordinary_file_reads_like_a_clean_one(tmp_path, lines):
    [expected] = read_text(tmp_path, "\n".join([HEADER, *ROWS]))

    [actual] = read_text(tmp_path, "\n".join(lines))

    assert describe_series(actual)[:4] == describe_series(expected)[:4]
    np.testing.assert_array_equal(
        np.trim_zeros(np.nan_to_num(actual.values)), np.nan_to_num(expected.values)
    )


@pytest.mark.parametrize("row", ["2025-06-04 00:00", "2025-06-04 00:00;1;5", "Einspeisung"])
def test_row_with_other_cells_is_refused(tmp_path, row):
    with pytest.raises(InputError, match=r"line 14 has \d cells"):
        read_text(tmp_path, "\n".join([HEADER, *ROWS, row]))


@pytest.mark.parametrize(
    "headers",
    [
        ("start_utc;Day-ahead price [EUR/MWh]", "start_utc;DAY AHEAD PRICE [EUR/MWh]"),
        ("Datum;Deutschland/Luxemburg [€/MWh]", "Date;Germany/Luxembourg [€/MWh]"),
    ],
)
def test_price_continues_under_another_spelling(importer, headers):
    first, second = (
        importer.import_lines(header, *format_rows(day), region="north")
        for day, header in enumerate(headers, 1)
    )

    assert first == second
