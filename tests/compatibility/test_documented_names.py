"""The Python names in each release's manual and example still exist."""

import pkgutil
import re
import subprocess

import pytest

from tests.compatibility.test_upgrade import RELEASE_COMMITS
from tests.support.documentation import REPOSITORY

USER_PAGES = ("client", "cryptography", "data-import", "policy", "rounds", "sites")
IMPORT_PATTERN = re.compile(r"^from (cerise[\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
DOTTED_NAME_PATTERN = re.compile(r"`(cerise(?:\.\w+)+)`")


@pytest.mark.parametrize("release", RELEASE_COMMITS)
def test_documented_names_can_be_imported(release: str) -> None:
    paths = [f"docs/{page}.md" for page in USER_PAGES]
    # The changelog of 0.2.0 tells users to port a trainer of 0.1.0.
    if release != "0.1.0":
        paths.append("examples/pytorch_trainer.py")
    command = ["env", "git", "show", *(f"{RELEASE_COMMITS[release]}:{path}" for path in paths)]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip("the Git history is absent")
    names = DOTTED_NAME_PATTERN.findall(result.stdout)
    for module_name, imported_names in IMPORT_PATTERN.findall(result.stdout):
        names += [f"{module_name}:{name}" for name in re.findall(r"\w+", imported_names)]

    assert "cerise.client:Client" in names
    for name in names:
        pkgutil.resolve_name(name)
