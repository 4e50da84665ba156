"""The protocol page lists every code that a client can receive."""

from pathlib import Path

from cerise.protocol.codes import InvalidField, Reason, Status


def test_page_lists_every_code():
    page = (Path(__file__).parents[2] / "docs/site-protocol.md").read_text()
    entries = [
        f"{code.value} `{code.name.lower()}`" for code in (*Status, *Reason, *InvalidField) if code
    ]

    assert [entry for entry in entries if entry not in page] == []
