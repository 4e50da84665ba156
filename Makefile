PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed
# Tests start clusters of a dozen processes, so each test process gets four cores. With fewer than
# eight cores, all clusters run in one of two test processes (tests/conftest.py).
TEST_PROCESS_COUNT ?= $(shell $(PYTHON) -c \
	'import os; print(max(2, min(8, len(os.sched_getaffinity(0)) // 4)))')
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --no-deps --no-compile
# Unlike pip, this uses every core and omits the packages' own tests.
COMPILE_BYTECODE := $(BIN)/python -W ignore -m compileall -q -j 0 -x /tests/
# dp-accounting imports dm-tree only in its own tests, and dm-tree has no wheel for Python 3.15.
LOCK := uv pip compile pyproject.toml --quiet --universal --python-version 3.11 --no-annotate \
	--no-emit-package pip --no-emit-package dm-tree --custom-compile-command 'make lock'
KERNELS := $(addsuffix -kernels,reservations reservations.store raft transport.engine gateway crypto)

FAST_TESTS := $(addprefix tests/,config crypto fuzz history raft/test_fault_cases.py raft/test_log.py \
	reservations rounds/keys rounds/test_log.py site/test_workload.py docs/test_links.py) \
	--ignore tests/reservations/simulation --ignore-glob '*/test_server_*' \
	--ignore-glob '*/test_rebuilt_*' --ignore-glob '*/test_precompilation.py'

.PHONY: demo test test-fast test-lowest lint install lock bytecode $(KERNELS)

demo: $(INSTALLED)
	$(BIN)/cerise demo

test: $(INSTALLED)-dev
	$(MAKE) --no-print-directory --jobs $(KERNELS) lint
	$(BIN)/pytest --numprocesses $(TEST_PROCESS_COUNT) --dist loadfile --durations 15 -m "not exclusive"
	$(BIN)/pytest -m exclusive

# The rules and parsers, without clusters or seed campaigns.
test-fast: $(INSTALLED)-dev
	$(MAKE) --no-print-directory --jobs $(KERNELS)
	$(BIN)/pytest --quiet --numprocesses $(TEST_PROCESS_COUNT) --dist loadfile $(FAST_TESTS)

# The tests with the lowest version of each dependency that pyproject.toml admits. It needs uv.
test-lowest:
	uv venv --quiet --clear --python $(PYTHON) build/lowest
	uv pip compile pyproject.toml --quiet --python build/lowest --resolution lowest-direct \
		--output-file build/lowest/requirements.txt
	uv pip install --quiet --python build/lowest -r build/lowest/requirements.txt -e '.[dev]'
	build/lowest/bin/pytest --numprocesses $(TEST_PROCESS_COUNT) --dist loadfile -m "not exclusive"
	build/lowest/bin/pytest -m exclusive

lint: $(INSTALLED)-dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

install: $(INSTALLED)

# Run this after changing the dependencies in pyproject.toml. It needs uv.
lock:
	$(LOCK) --output-file requirements.txt
	$(LOCK) --extra dev --constraints requirements.txt --output-file requirements-dev.txt

bytecode: $(INSTALLED)
	$(COMPILE_BYTECODE) src

$(KERNELS): %-kernels: bytecode
	$(BIN)/python -m cerise.$*.precompile

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or \
		sys.exit("Python 3.11 or later is required; run make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

$(INSTALLED): pyproject.toml requirements.txt | $(BIN)/pip
	$(PIP_INSTALL) -r requirements.txt -e .
	$(COMPILE_BYTECODE) src .venv/lib
	touch $@

$(INSTALLED)-dev: pyproject.toml requirements-dev.txt | $(BIN)/pip
	$(PIP_INSTALL) -r requirements-dev.txt -e .
	$(COMPILE_BYTECODE) src .venv/lib
	touch $@ $(INSTALLED)
