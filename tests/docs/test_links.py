"""References within the repository resolve."""

import re
from pathlib import Path

from tests.support.documentation import CODE_BLOCK_PATTERN, PAGE_NAMES, REPOSITORY

JOURNAL_NAMES = [str(path.relative_to(REPOSITORY)) for path in REPOSITORY.glob("journal/**/*.md")]


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page_name: str) -> list[tuple[Path, str]]:
    """Return the file and the anchor of each relative link."""
    page_path = REPOSITORY / page_name
    targets = re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", read_prose(page_path))
    return [
        ((page_path.parent / name).resolve() if name else page_path, anchor)
        for name, anchor in targets
    ]


def test_links_resolve() -> None:
    broken_links = [
        f"{page_name}: {path}#{anchor}"
        for page_name in PAGE_NAMES + JOURNAL_NAMES
        for path, anchor in list_links(page_name)
        if not (path.exists() and path.is_relative_to(REPOSITORY))
        or (anchor and anchor not in list_anchors(path))
    ]

    assert broken_links == []


def test_every_page_is_linked_from_another() -> None:
    linked_names = {
        str(path.relative_to(REPOSITORY))
        for page_name in PAGE_NAMES
        for path, _ in list_links(page_name)
        if path != REPOSITORY / page_name
    }

    assert set(PAGE_NAMES) - linked_names - {"README.md"} == set()


def test_pages_that_the_code_names_exist() -> None:
    names = {
        name
        for directory in ("src", "benchmarks", "experiments")
        for path in (REPOSITORY / directory).rglob("*.py")
        for name in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text())
    }

    assert names
    assert [name for name in names if not (REPOSITORY / name).exists()] == []
