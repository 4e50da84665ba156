PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed
# Tests start clusters of a dozen processes, so each test process gets four cores.
TEST_PROCESS_COUNT ?= $(shell $(PYTHON) -c \
	'import os; n = min(8, len(os.sched_getaffinity(0)) // 4); print(n if n > 1 else 0)')

.PHONY: demo test lint install

demo: $(INSTALLED)
	$(BIN)/cerise demo

test: lint
	$(BIN)/python -m compileall -q src
	$(BIN)/python -m cerise.reservations.precompile
	$(BIN)/python -m cerise.crypto.precompile
	$(BIN)/pytest --numprocesses $(TEST_PROCESS_COUNT) --dist loadfile --durations 15

lint: $(INSTALLED)-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

install: $(INSTALLED)

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or \
		sys.exit("Python 3.11 or later is required; run make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

$(INSTALLED): pyproject.toml constraints.txt | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check -c constraints.txt -e .
	$(BIN)/python -m compileall -q src
	touch $@

$(INSTALLED)-dev: pyproject.toml constraints.txt | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check -c constraints.txt -e '.[dev]'
	touch $@ $(INSTALLED)
