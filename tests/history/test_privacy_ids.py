"""Metering-point IDs, and every command that registers a meter."""

import json
import shutil
import sqlite3
from contextlib import closing
from datetime import UTC, datetime

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from cerise.cli import data, policy, token
from cerise.config.alliance import load_alliance
from cerise.errors import InputError, StorageError
from cerise.learning.history.privacy_ids import (
    find_metering_point_id,
    parse_privacy_id,
    read_privacy_ids,
)
from cerise.rounds.operator.trainers import create_trainer
from tests.learning.operators import EAN, MALO, MPAN, NMI, Operator, create_month
from tests.support.clusters import create_cluster, format_topology


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (MALO, MALO),
        (f"malo: {MALO}", MALO),
        ("12 0002 3305 967", MPAN),
        (f"01801902{MPAN}", MPAN),
        (EAN, EAN),
        (f"NMI:{NMI}8", NMI),
        (f"nmi {NMI}", NMI),
        ("vkts8765108", "VKTS876510"),
        (" Depot 7 ", "Depot 7"),
        ("id-41373559240", "id-41373559240"),
    ],
)
def test_every_spelling_of_an_id_has_one_form(text, expected):
    assert parse_privacy_id(text) == expected


@pytest.mark.parametrize(
    "text",
    [
        # BDEW's example, and test values of the libraries Veritas and nmicheck.
        *("41373559241", "49637777476"),
        *("NMI:20019857328", "NMI:20019857336", "NMI:71020000017", "QCDWW000102", "VKTS8765108"),
        "NMI:QAAAVZZZZZ3",
        # From the manual of the library mpan.
        *("018011002012345678385", "001112221312345678907"),
    ],
)
def test_published_id_is_valid(text):
    assert find_metering_point_id(text) == parse_privacy_id(text)


def test_malo_never_starts_with_zero():
    assert find_metering_point_id("01234567895") is None


@pytest.mark.parametrize("text", [MALO, MPAN, EAN, f"NMI:{NMI}8"])
def test_wrong_check_digit_is_refused(text):
    for digit in set("0123456789") - {text[-1]}:
        with pytest.raises(InputError, match="wrong check digit"):
            parse_privacy_id(text[:-1] + digit)


@pytest.mark.parametrize(
    "text",
    [
        f"7,{MALO}\n8,{MPAN}",
        f"\ufeffSite;Privacy ID\r\n\r\n007;{MALO};\r\n8;{MPAN};\r\n;;\r\n",
        f'Export of 2027\nsite\tEAN-18\n"site-7"\t{MALO}\nSITE-8\t"{MPAN}"\n7\t{MALO}\n',
    ],
)
def test_id_file_as_users_save_it(tmp_path, text):
    (path := tmp_path / "ids.csv").write_text(text)

    assert read_privacy_ids(path) == {"site-7": MALO, "site-8": MPAN}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"7,1.20002E+12", "line 1: .* rounded by a spreadsheet"),
        (b"7,a\n7,b", "line 2: 'site-7' already has"),
        (b"7,a\n8,", "line 2: expected"),
        (b"7,a,b", "line 1: expected"),
        (b"deopt,41373559241\n7,a", "line 1: expected"),
        (b"site,id\n", "has no row"),
        (b"", "has no row"),
        ("7,a".encode("utf-16"), "UTF-8"),
    ],
)
def test_invalid_id_file_names_the_cause(tmp_path, content, message):
    (path := tmp_path / "ids.csv").write_bytes(content)

    with pytest.raises(InputError, match=message):
        read_privacy_ids(path)


class Administrator:
    """Runs the commands in the node directory of an operator."""

    def __init__(self, path):
        cluster = create_cluster(path / "grid", format_topology(operator_count=10, settings=""))
        self.path, self.node = path, cluster.get_node_directory("operator-op0")
        self.operator = Operator(self.node.data_directory)
        self.list_ids = self.operator.store.list_privacy_ids

    def run(self, *arguments, group=data):
        arguments = [*map(str, arguments), "--cluster", str(self.node.path)]
        result = CliRunner().invoke(group.command, arguments, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return result.output

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--format", "json", **options))

    def import_meters(self, meter_by_name, *options, month=0):
        rows = [
            f"{datetime.fromtimestamp(series.first_start + 3600 * hour, UTC)},{name},{value}"
            for name, meter in meter_by_name.items()
            for series in [create_month(name, month, meter)]
            for hour, value in enumerate(series.values)
        ]
        (path := self.path / "meters.csv").write_text("\n".join(["start,site,load_kw", *rows]))
        return self.run("import", path, *options)

    def write_ids(self, text):
        (path := self.path / "ids.csv").write_text(text)
        return path


@pytest.fixture
def administrator(tmp_path):
    return Administrator(tmp_path)


def test_import_registers_identifiers_and_names_the_command_for_the_rest(administrator):
    output = administrator.import_meters({MALO: 0, f"01801902{MPAN}": 1, "41373559240": 2})

    assert "`cerise data confirm NAME...`" in output and output.endswith(": 41373559240\n")
    assert administrator.operator.list_eligible() == {MALO, MPAN}
    assert "1 unconfirmed meters" in administrator.run("budget", group=policy)
    confirmed = administrator.run_json("confirm", "--all")
    assert confirmed["confirmed_names"] == ["41373559240"]
    rows = administrator.run_json("list")["series"]
    assert [row["privacy_id"] for row in rows] == [MPAN, "41373559240", MALO]


@pytest.mark.parametrize(
    "changes", [{"added_operator_indexes": (0,)}, {"departure_rounds": {9: 0}}]
)
@pytest.mark.parametrize("has_first_round", [False, True])
def test_company_that_may_have_rejoined_gets_new_budgets_only_by_a_declaration(
    administrator, changes, has_first_round
):
    operator = administrator.operator
    alliance = replace(load_alliance(administrator.path / "grid"), **changes)
    operator.accounts = create_trainer(
        alliance, 0, operator.directory, operator.confirmation
    ).accounts
    if has_first_round:
        operator.run_round()

    administrator.import_meters({MALO: 0})
    administrator.import_meters({"depot": 1}, "--register")
    administrator.import_meters({"hall": 2}, "--new")

    assert operator.list_eligible() == {"hall"}
    with pytest.raises(InputError, match=r"under another operator's name.*pass --new"):
        operator.confirm(MALO)
    operator.confirm(MALO, is_new=True)
    assert operator.list_eligible() == {"hall", MALO}


def test_customer_number_with_a_check_digit_by_chance_is_no_identifier(administrator):
    administrator.import_meters({f"4137355924{digit}": digit for digit in range(3)})

    assert list(administrator.list_ids().values()) == [None] * 3


def test_nem12_file_registers_its_nmi_under_any_name(administrator):
    (path := administrator.path / "nem12.csv").write_text(
        f"100,NEM12,202501010000,A,B\n200,{NMI},E1,1,E1,N1,M,kWh,30,\n"
        f"300,20250101,{'1,' * 48}A,,,,\n900\n"
    )

    administrator.run("import", path, "--name", "depot")

    assert administrator.list_ids() == {"depot": NMI}


def test_identifier_is_not_trusted_while_its_meter_may_have_another_id(administrator):
    administrator.import_meters({"depot": 0}, "--register")

    assert MALO in administrator.import_meters({MALO: 0}, month=1).splitlines()[-1]
    assert administrator.operator.list_eligible() == {"depot"}

    administrator.run("rename", "depot", MALO)
    administrator.run("confirm", MALO, "--id", MALO)
    administrator.import_meters({MPAN: 1})
    assert administrator.operator.list_eligible() == {MALO, MPAN}


@pytest.mark.parametrize(("name", "expected"), [(MALO, MPAN), ("depot", None)])
def test_identifier_is_trusted_after_the_removal_of_another_metering_point(
    administrator, name, expected
):
    administrator.import_meters({name: 0}, "--register")
    administrator.operator.list_eligible()
    administrator.run("remove", name)

    administrator.import_meters({MPAN: 1})

    assert administrator.list_ids() == {MPAN: expected}


@pytest.mark.parametrize("name", ["Depot", "harbour"])
def test_register_option_leaves_out_a_name_that_may_be_a_known_meter(administrator, name):
    administrator.import_meters({"depot": 0}, "--register")
    administrator.operator.list_eligible()
    if name == "harbour":
        administrator.run("remove", "depot")

    assert "see --new" in administrator.import_meters({name: 0}, "--register", month=1)

    assert administrator.list_ids()[name] is None
    administrator.import_meters({name: 0}, "--new", month=1)
    assert administrator.list_ids()[name] == name


def test_import_that_cannot_register_stores_nothing(administrator):
    administrator.run("capacity", 1)

    with pytest.raises(InputError, match="exceed site_capacity=1"):
        administrator.import_meters({"a": 0, "b": 1}, "--register")

    assert administrator.list_ids() == {}
    assert administrator.run_json("capacity") == {"site_capacity": 1, "registered_count": 0}


def test_import_does_not_register_a_stored_copy(administrator):
    administrator.import_meters({"a": 0}, "--register")
    administrator.import_meters({"b": 0}, "--allow-duplicates")

    with pytest.raises(InputError, match="two privacy budgets"):
        administrator.import_meters({"b": 0}, "--register")

    assert administrator.list_ids() == {"a": "a", "b": None}


def test_import_accepts_a_copy_under_the_same_id(administrator):
    administrator.import_meters({MPAN: 0, f"01801902{MPAN}": 0})

    assert list(administrator.list_ids().values()) == [MPAN, MPAN]


def test_token_registers_its_site_and_does_not_carry_the_id(administrator):
    path = administrator.write_ids(f"site,id\n1,{MALO}\n2,{MALO}\n9,{MPAN}\n")
    options = ("--output-directory", administrator.path / "tokens", "--privacy-ids", path)

    output = administrator.run("issue", "--sites", "1-3", *options, group=token)

    assert "Note: site-3 has no privacy ID" in output
    administrator.operator.forward(*(create_month(f"site-{n}", meter=n) for n in (1, 2, 3, 9)))
    assert list(administrator.list_ids().values()) == [MALO, MALO, None, None]
    claims = administrator.run("inspect", administrator.path / "tokens/site-1.token", group=token)
    assert MALO not in claims


@pytest.mark.parametrize(("name", "expected"), [("depot", None), (MALO, MPAN)])
def test_token_grants_no_budget_to_a_site_that_may_be_a_removed_meter(
    administrator, name, expected
):
    administrator.import_meters({name: 0}, "--register")
    administrator.operator.list_eligible()
    administrator.run("remove", name)
    path, output_path = administrator.write_ids(f"1,{MPAN}"), administrator.path / "token"

    options = ("--output", output_path, "--privacy-ids", path)
    output = administrator.run("issue", "--site", 1, *options, group=token)

    assert output_path.exists() and ("cerise data confirm" in output) == (expected is None)
    administrator.operator.forward(create_month("site-1", 1))
    assert administrator.list_ids() == {"site-1": expected}


def test_identifier_is_not_trusted_if_its_meter_was_removed_before_it_got_the_entry(administrator):
    administrator.import_meters({"depot": 0}, "--register")
    administrator.operator.list_eligible()
    administrator.run("confirm", "depot", "--id", MALO)
    administrator.run("remove", "depot")

    administrator.import_meters({MALO: 0}, month=1)

    assert administrator.list_ids() == {MALO: None}


def test_invalid_id_issues_no_token(administrator):
    path, output_path = administrator.write_ids("1,41373559240"), administrator.path / "token"

    with pytest.raises(InputError, match="wrong check digit"):
        options = ("--output", output_path, "--privacy-ids", path)
        administrator.run("issue", "--site", 1, *options, group=token)

    assert not output_path.exists()


def test_file_assigns_ids_to_stored_names_and_to_sites(administrator):
    administrator.import_meters({"depot": 0, "12": 1}, "--register")
    administrator.operator.list_eligible()
    path = administrator.write_ids(f"name;id\ndepot;{MALO}\n12;{MPAN}\n5;{EAN}")

    result = administrator.run_json("confirm", "--privacy-ids", path)

    assert result["privacy_ids"] == {"depot": MALO, "12": MPAN, "site-5": EAN}
    assert administrator.operator.run_round() == {MALO, MPAN}
    administrator.run("remove", "site-5")
    assert administrator.run_json("capacity")["registered_count"] == 2


@pytest.mark.parametrize("arguments", [(), ("a", "--all"), ("--all", "--id", "a"), ("unknown",)])
def test_confirm_refuses_invalid_arguments(administrator, arguments):
    with pytest.raises(InputError, match=r"pass either|no stored load is named 'unknown'"):
        administrator.run("confirm", *arguments)


def test_audit_lists_copies_under_different_ids_and_changes_nothing(administrator):
    operator = administrator.operator
    operator.confirm("site-1", "site-2", "site-3")
    operator.forward(*(create_month(f"site-{n}", meter=n // 3) for n in (1, 2, 3, 4)))
    content = operator.store.path.read_bytes()

    result = administrator.run_json("audit")

    pairs = {(copy["other_name"], copy["name"]) for copy in result["copies"]}
    assert pairs == {("site-1", "site-2"), ("site-3", "site-4")}
    assert result["unconfirmed_names"] == ["site-4"]
    assert operator.store.path.read_bytes() == content
    administrator.run("confirm", "site-2", "--id", "site-1")
    administrator.run("rename", "site-4", "site-3")
    assert administrator.run("audit") == "No copy found.\n"


@pytest.mark.parametrize("is_reading", [False, True])
def test_removal_erases_the_files_while_another_connection_is_open(
    tmp_path, monkeypatch, is_reading
):
    operator, meter = Operator(tmp_path), create_month("a")
    store = operator.store
    operator.forward(create_month("b", meter=1))
    monkeypatch.setattr("cerise.learning.history.store.LOCK_TIMEOUT_SECONDS", 0.1)
    with closing(sqlite3.connect(store.path, isolation_level=None)) as connection:
        connection.execute("SELECT * FROM series").fetchall()
        operator.forward(meter)
        operator.confirm("a", privacy_id=MALO)

        if is_reading:
            connection.executescript("BEGIN; SELECT * FROM series")
            with pytest.raises(StorageError, match="still in the file; repeat"):
                store.remove_series(["a"])
            connection.execute("COMMIT")
            with pytest.raises(InputError, match="no stored series"):
                store.remove_series(["a"])
        else:
            store.remove_series(["a"])

        content = b"".join(path.read_bytes() for path in store.path.parent.iterdir())
    assert not any(value.tobytes() in content for value in meter.values)
    assert MALO.encode() not in content


@pytest.mark.parametrize(
    "template", ["Charger 100{}", "Charger100{}", "METER 12345{}", "meter 12345{}"]
)
def test_name_with_the_form_of_an_nmi_is_its_own_id(template):
    names = [template.format(digit) for digit in range(10)]

    assert list(map(parse_privacy_id, names)) == names


@pytest.mark.parametrize(
    ("name", "expected_id"),
    [
        ("Charger 1002", "Charger 1002"),
        ("CHARGER1002", "CHARGER100"),
        ("VKTS8765108", "VKTS876510"),
    ],
)
def test_name_with_the_form_of_an_nmi_needs_a_registration(administrator, name, expected_id):
    administrator.import_meters({name: 0})
    assert administrator.list_ids() == {name: None}

    administrator.run("confirm", "--all")
    assert administrator.list_ids() == {name: expected_id}


@pytest.mark.parametrize(
    ("file_name", "options"),
    [
        ("notes.txt", ()),
        ("notes.txt", ("--operator", "op0")),
        ("fleet.toml", ()),
        ("site.toml", ("--operator", "op0")),
    ],
)
@pytest.mark.parametrize(("group", "command"), [(policy, "budget"), (data, "audit")])
def test_directory_of_no_such_owner_is_refused(administrator, group, command, file_name, options):
    (path := administrator.path / "other").mkdir()
    (path / file_name).touch()
    shutil.copy(administrator.node.path / "alliance.json", path)

    with pytest.raises(InputError, match="operator's node directory"):
        arguments = [command, "--cluster", str(path), *options]
        CliRunner().invoke(group.command, arguments, catch_exceptions=False)


def test_nmi_may_have_a_space_before_its_checksum():
    assert parse_privacy_id("VKTS876510 8") == "VKTS876510"
    with pytest.raises(InputError, match="wrong check digit"):
        parse_privacy_id("VKTS876510 7")


@pytest.mark.parametrize(
    "ids", [("VKTS 876 510 8", "VKTS8765108"), ("CHARGER1002", "Charger 1002")]
)
def test_name_that_spells_a_registered_nmi_gets_no_second_budget(administrator, ids):
    administrator.import_meters({"first": 0, "second": 1})
    administrator.run("confirm", "first", "--id", ids[0])

    with pytest.raises(InputError, match="may be a known meter"):
        administrator.run("confirm", "second", "--id", ids[1])
