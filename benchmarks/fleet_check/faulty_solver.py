"""Runs `cerise ARGUMENTS` with a solver that blocks or raises while the file MODE_PATH says so.

python faulty_solver.py MODE_PATH ARGUMENTS
"""

import sys
import time
from pathlib import Path

from cerise.cli.main import main
from cerise.learning.planning import program


def install_fault(mode_path: Path) -> None:
    solve_program = program.milp

    def solve_or_fail(*arguments: object, **options: object) -> object:
        while (mode := mode_path.read_text()) == "block":
            time.sleep(0.2)
        if mode == "raise":
            raise RuntimeError("injected solver fault")
        return solve_program(*arguments, **options)

    program.milp = solve_or_fail


if __name__ == "__main__":
    install_fault(Path(sys.argv.pop(1)))
    main()
