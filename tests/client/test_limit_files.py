"""Files of line limits, as CSV tables and as ENTSO-E documents."""

import io
import itertools
import zipfile
from datetime import UTC

import pytest

from cerise.client.limit_files.reader import read_limit_file
from cerise.client.limit_files.rows import FileOptions
from cerise.config.topology_file import parse_topology
from cerise.errors import InputError
from cerise.protocol.changes import encode_change

FRANCE, SPAIN, PORTUGAL = "10YFR-RTE------C", "10YES-REE------0", "10YPT-REN------W"
TOPOLOGY_TEXT = f"""
region = [
    {{name = "fr", area_codes = ["{FRANCE}"]}},
    {{name = "es", area_codes = ["{SPAIN}"]}},
    {{name = "pt", area_codes = ["{PORTUGAL}"]}},
]
line = [
    {{name = "fr-es", regions = ["fr", "es"], limit_mw = 400}},
    {{name = "douro", regions = ["es", "pt"], limit_mw = 400}},
    {{name = "tagus", regions = ["es", "pt"], limit_mw = 400}},
]
"""
HEADER = "line,from,start,end,limit_mw\n"
# In Europe, the clocks go forward on 25 March 2091 and back on 28 October.
EXPECTED = {
    0: [("01-31 10:00", "01-31 10:15", 250_500), ("01-31 10:15", "01-31 11:00", 0)],
    1: [("01-31 10:00", "01-31 11:00", 1_200_000)],
}


@pytest.fixture
def read_text(tmp_path):
    def read_file(content, topology_text=TOPOLOGY_TEXT, **options):
        path = tmp_path / "limits"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        schedules = read_limit_file(path, parse_topology(topology_text), FileOptions(**options))
        read_file.schedules = schedules
        return {
            direction: [
                (*(f"{x.astimezone(UTC):%m-%d %H:%M}" for x in (s.start, s.end)), s.limit_kw)
                for s in schedule.steps
            ]
            for direction, schedule in schedules.items()
        }

    return read_file


def format_rows(*ranges, day="2091-10-28"):
    return HEADER + "".join(
        f"fr-es,fr,{day} {start},{day} {end},{index}\n" for index, (start, end) in enumerate(ranges)
    )


def format_series(start, end, resolution, points, curve="A01", areas=(FRANCE, SPAIN), unit="MAW"):
    return f"""<TimeSeries><mRID>1</mRID><businessType>A27</businessType>
    <in_Domain.mRID codingScheme="A01">{areas[1]}</in_Domain.mRID>
    <out_Domain.mRID codingScheme="A01">{areas[0]}</out_Domain.mRID>
    <quantity_Measure_Unit.name>{unit}</quantity_Measure_Unit.name><curveType>{curve}</curveType>
    <Period><timeInterval><start>2091-{start}Z</start><end>2091-{end}Z</end></timeInterval>
    <resolution>{resolution}</resolution>
    {"".join(map(format_point, points.items()))}</Period></TimeSeries>"""


def format_point(point):
    return "<Point><position>{}</position><quantity>{}</quantity></Point>".format(*point)


def format_document(*series, document_type="A61", name="ntc-1", revision=3):
    return f"""<?xml version="1.0" encoding="utf-8"?>
    <Publication_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:publicationdocument:7:0">
    <mRID>{name}</mRID><revisionNumber>{revision}</revisionNumber><type>{document_type}</type>
    {"".join(series)}</Publication_MarketDocument>"""


def format_hour(points=None, **options):
    return format_series("01-31T10:00", "01-31T11:00", "PT30M", points or {1: 1, 2: 2}, **options)


def format_status(code):
    return f"<docStatus><value>{code}</value></docStatus>"


def format_line_hour(line_code, **options):
    tag = "connectingLine_RegisteredResource.mRID"
    return format_hour(**options).replace("<Period>", f"<{tag}>{line_code}</{tag}><Period>")


def create_archive(*documents):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for index, document in enumerate(documents):
            archive.writestr(f"{index}.xml", document)
    return buffer.getvalue()


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (
            HEADER + "fr-es,fr,2091-01-31T10:15Z,2091-01-31T10:30Z,0\n"
            "fr-es,es,2091-01-31T10:00Z,2091-01-31T11:00Z,1200\n"
            "fr-es,fr,2091-01-31T11:30+01:00,2091-01-31T12:00+01:00,0\n"
            "fr-es,fr,2091-01-31T10:00Z,2091-01-31T10:15Z,250.5009\n"
            "fr-es,fr,2001-01-31T10:00Z,2001-01-31T10:15Z,7\n",
            {},
        ),
        (
            "\ufeffRatings for Wednesday\r\n\r\nLimit [MW];Line;From;Start;End;Note;\r\n"
            '250,5;FR-ES; fr ;31.01.2091 11:00;31.01.2091 11:15;"a;b";\r\n;;;;;;\r\n'
            "0;fr-es;FR;31.01.2091 11:15;31.01.2091 12:00;;\r\n"
            "1.200,0;fr-es;es;31.01.2091 11:00;31.01.2091 12:00\r\n",
            {"timezone": "europe/paris"},
        ),
        (
            HEADER + "fr-es,fr,2091-01-31T10:00Z,2091-01-31T10:15Z,250.5\n"
            "Line,From,Start,End,Rating,Limit [MW]\n"
            "fr-es,fr,2091-01-31T10:15Z,2091-01-31T11:00Z,900,0\n"
            "end,start,line,from,limit_mw\n"
            '2091-01-31T11:00Z,2091-01-31T10:00Z,fr-es,es,"1,200"\n',
            {"decimal": "point"},
        ),
        (
            format_document(
                format_status("A02"),
                format_series("01-31T10:00", "01-31T11:00", "PT15M", {1: 250.5, 2: 0}, "A03"),
                format_series(
                    "01-31T10:00", "01-31T11:00", "PT60M", {1: 1200}, areas=(SPAIN, FRANCE)
                ),
            ),
            {},
        ),
    ],
)
def test_forms_of_a_file_give_the_same_steps(read_text, text, options):
    assert read_text(text, **options) == EXPECTED


@pytest.mark.parametrize(
    ("ranges", "expected_times"),
    [
        (["01:00", "02:00", "02:00", "03:00"], ["23:00", "00:00", "01:00", "02:00"]),
        (
            ["01:30", "02:00", "02:30", "02:00", "02:30", "03:00"],
            ["23:30", "00:00", "00:30", "01:00", "01:30", "02:00"],
        ),
    ],
)
def test_order_of_rows_resolves_the_repeated_hour(read_text, ranges, expected_times):
    text = format_rows(*itertools.pairwise(ranges))

    steps = read_text(text, timezone="Europe/Paris")[0]

    assert [step[0][6:] for step in steps] + [steps[-1][1][6:]] == expected_times


def test_row_may_end_where_the_clocks_go_forward(read_text):
    text = format_rows(("01:45", "02:00"), ("03:00", "03:15"), day="2091-03-25")

    assert read_text(text, timezone="Europe/Paris")[0] == [
        ("03-25 00:45", "03-25 01:00", 0),
        ("03-25 01:00", "03-25 01:15", 1000),
    ]


@pytest.mark.parametrize(
    ("resolution", "boundaries"),
    [
        ("P1D", ["03-23T23:00", "03-24T23:00", "03-25T22:00", "03-26T22:00"]),
        ("P1D", ["10-26T21:00", "10-27T21:00", "10-28T22:00", "10-29T22:00"]),
        ("P1M", ["01-31T23:00", "02-28T23:00", "03-31T22:00", "04-30T22:00"]),
    ],
)
def test_days_and_months_of_a_document_are_local(read_text, resolution, boundaries):
    series = format_series(boundaries[0], boundaries[-1], resolution, {1: 1, 2: 2, 3: 3})

    steps = read_text(format_document(series))[0]

    assert [step[0] for step in steps] == [each.replace("T", " ") for each in boundaries[:-1]]
    assert (read_text.schedules[0].document, read_text.schedules[0].revision) == ("ntc-1", 3)


def test_option_selects_one_of_parallel_lines(read_text):
    document = format_document(format_hour(areas=(PORTUGAL, SPAIN)))

    assert list(read_text(document, line="Tagus")) == [5]


def test_interface_takes_the_capacity_of_its_border_and_rows_without_a_source(read_text):
    topology_text = TOPOLOGY_TEXT + (
        'interface = [{name = "iberia", limit_mw = 1, directions = '
        '["douro from pt", "tagus from pt"]}]'
    )
    document = format_document(format_hour(areas=(PORTUGAL, SPAIN)))
    counters = list(parse_topology(topology_text).list_interface_counters())

    assert list(read_text(document, topology_text)) == counters
    assert list(read_text(_ROW.replace("fr-es,fr", "iberia,"), topology_text)) == counters
    document = format_document(format_line_hour("10T-TAGUS", areas=(PORTUGAL, SPAIN)))
    with pytest.raises(InputError, match="only for the line '10T-TAGUS'; pass --line"):
        read_text(document, topology_text)
    assert list(read_text(document, topology_text, line="tagus")) == [5]


def test_archive_joins_its_documents(read_text, tmp_path):
    with zipfile.ZipFile(tmp_path / "documents.zip", "w") as archive:
        archive.writestr("a.xml", format_document(format_hour()))
        archive.writestr("b.xml", format_document(format_hour(areas=(SPAIN, FRANCE))))

    assert list(read_text((tmp_path / "documents.zip").read_bytes())) == [0, 1]


def test_archive_names_every_document_and_omits_superseded_revisions(read_text):
    next_hour = format_series("01-31T11:00", "01-31T12:00", "PT60M", {1: 7})
    outdated = format_hour({1: 9, 2: 9}), format_hour(areas=(SPAIN, FRANCE))
    archive = create_archive(
        format_document(format_hour({1: 1, 2: 1})),
        format_document(*outdated, revision=2),
        format_document(next_hour, name="ntc-2", revision=1),
    )

    limits_kw = {key: [step[2] for step in steps] for key, steps in read_text(archive).items()}

    assert limits_kw == {0: [1000, 7000]}
    change = encode_change(parse_topology(TOPOLOGY_TEXT), 0, read_text.schedules[0])
    assert sorted(change.list_revisions()) == [("ntc-1", 3), ("ntc-2", 1)]


def test_archive_with_an_unsupported_compression_is_an_error(read_text):
    archive = bytearray(create_archive(format_document(format_hour())))
    # Deflate64, in the central directory.
    archive[archive.index(b"PK\x01\x02") + 10] = 9

    with pytest.raises(InputError, match=r"compression method 9.*extract it"):
        read_text(bytes(archive))


def test_two_borders_of_one_region_are_not_read_as_one_limit(read_text):
    topology_text = TOPOLOGY_TEXT.replace(f'"{FRANCE}"', f'"{FRANCE}", "10Y1001A1001A885"')
    other_border = format_hour(areas=("10Y1001A1001A885", SPAIN))
    archive = create_archive(*map(format_document, (format_hour(), other_border)))

    with pytest.raises(InputError, match="both would set fr-es from fr"):
        read_text(archive, topology_text)


_ROW = HEADER + "fr-es,fr,2091-01-31T10:00Z,2091-01-31T11:00Z,5\n"


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "no header has the column line"),
        (HEADER, "only a header"),
        (_ROW.replace("limit_mw", "limit"), "no header has the column limit_mw; start"),
        (_ROW.encode("utf-16"), "not UTF-8"),
        (_ROW.replace("fr-es", "fr-de"), "line 2: line='fr-de' is unknown; use one of"),
        (_ROW.replace(",fr,", ",pt,"), "line 2: line fr-es does not touch region pt"),
        (_ROW.replace(",fr,", ",,"), "line 2: from is empty"),
        (_ROW.replace(",5", ","), "line 2: the limit is missing"),
        (_ROW.replace(",5", ",-5"), "line 2: the limit is missing or out of range"),
        (_ROW.replace(",5", ",5 or 6"), "line 2, column 'limit_mw'.*'5 or 6' is not a number"),
        (_ROW.replace(",5", ",5,5"), "line 2 has 6 cells"),
        (_ROW.replace(",5", ',"1,200"'), "ambiguous.*--decimal"),
        (_ROW.replace(",5", ',"5'), "line 2 is not valid CSV"),
        (_ROW.replace("11:00", "10:59"), "line 2: end=.* within a 5-minute interval"),
        (_ROW.replace("11:00", "10:00"), "line 2: end=.* is not after"),
        (_ROW.replace("2091", "2021"), "line 2: .* has passed"),
        (_ROW.replace("Z", ""), "pass --timezone"),
        (_ROW + _ROW.replace(",5", ",6"), "line 4 sets 6 MW at .* but line 2 sets 5 MW"),
        (_ROW + _ROW.replace("limit_mw", "limit_kw"), "line 3: the header has no column limit_mw"),
        (
            _ROW.replace(",5", ",275.5") + _ROW.replace(",fr,", ",es,").replace(",5", ',"350,250"'),
            "line 4: limit_mw='350,250' is ambiguous",
        ),
        (format_document(format_status("A13"), format_hour()), r"docStatus=A13 \(withdrawn"),
        (format_document(format_hour(), format_status("A09")), r"docStatus=A09 \(cancelled"),
        (format_document(format_status("A03"), format_hour()), r"docStatus=A03 \(unknown"),
        (format_document(*map(format_line_hour, "AB")), "on A and .* on B, but both would set"),
        (format_document(format_hour(), document_type="A44"), "request documentType=A61"),
        (format_document(format_hour(), document_type="A31"), "'A31' is not supported"),
        ("<CapacityDocument><CapacityTimeSeries/></CapacityDocument>", "root .* is not supported"),
        (format_document(format_hour(unit="KWT")), "TimeSeries 1: .*not MAW"),
        (format_document(format_hour({1: 1})), "TimeSeries 1: position 2 is missing"),
        (format_document(format_hour({2: 1}, curve="A03")), "position 1 is missing"),
        (format_document(format_hour({1: 1, 3: 1})), "position 3 is repeated or outside"),
        (format_document(format_hour({1: 1, 2: "NaN"})), "position 2: the limit is missing"),
        (format_document(format_hour(areas=(FRANCE, "X"))), "add it to the area_codes"),
        (format_document(format_hour(areas=(FRANCE, PORTUGAL))), "no line joins fr and pt"),
        (format_document(format_hour(areas=(SPAIN, PORTUGAL))), "douro, tagus .*pass --line"),
        (format_document(format_hour(), format_hour({1: 1, 2: 3})), "TimeSeries 2, position 2"),
        (format_document("<Reason><text>No matching data</text></Reason>"), "No matching data"),
        (format_document(format_hour())[:-9], "not well-formed"),
    ],
    ids=lambda value: value if isinstance(value, str) and len(value) < 60 else "",
)
def test_error_names_the_file_the_row_and_the_cause(read_text, content, message):
    with pytest.raises(InputError, match=f"limits: .*{message}"):
        read_text(content)


@pytest.mark.parametrize("minutes", [15, 30, 60])
@pytest.mark.parametrize("first_hour", [1, 2])
def test_rows_of_the_repeated_hour_may_both_end_at_three(read_text, minutes, first_hour):
    hours = (1, 2, 2, 3)[first_hour - 1 :]
    starts = [60 * hour + minute for hour in hours for minute in range(0, 60, minutes)]
    ranges = [[f"{x // 60:02}:{x % 60:02}" for x in (start, start + minutes)] for start in starts]

    steps = read_text(format_rows(*ranges), timezone="Europe/Paris")[0]

    assert [limit_kw for _, _, limit_kw in steps] == [1000 * x for x in range(len(ranges))]
    assert all(first[1] == second[0] for first, second in itertools.pairwise(steps))
    assert steps[-2 * 60 // minutes][0] == "10-28 01:00" and steps[-1][1] == "10-28 03:00"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (format_rows(("01:00", "02:30")), "line 2: .* occurs twice"),
        (format_rows(("01:00", "02:30"), day="2091-03-25"), "line 2: .* does not exist"),
    ],
)
def test_local_time_that_a_clock_change_leaves_open_is_an_error(read_text, text, message):
    with pytest.raises(InputError, match=message):
        read_text(text, timezone="Europe/Paris")


def test_area_code_belongs_to_one_region():
    with pytest.raises(InputError, match="like region 'fr'"):
        parse_topology(TOPOLOGY_TEXT.replace(SPAIN, FRANCE.lower()))
