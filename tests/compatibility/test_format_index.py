"""docs/formats.md lists every version constant of the package, with its value."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
PACKAGE = REPOSITORY / "src" / "cerise"


def test_index_agrees_with_the_code() -> None:
    rows = re.findall(r"\| (\d+) \| `(.*)` \|", (REPOSITORY / "docs" / "formats.md").read_text())
    documented = {(name, version) for version, name in rows}

    actual = {
        (str(path.relative_to(PACKAGE)), version)
        for path in PACKAGE.rglob("*.py")
        for version in re.findall(r"^[A-Z_]*VERSION = (\d+)$", path.read_text(), re.MULTILINE)
    }

    assert actual and actual <= documented
    assert [name for name, _ in documented if not (PACKAGE / name).is_file()] == []
