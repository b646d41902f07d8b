PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
CLIENTS := go rust c
ADAPTERS := cometbft malachite

CLIENT_LINT_CHECKS := $(CLIENTS:%=lint-client-%) $(ADAPTERS:%=lint-client-%)
LINT_CHECKS := lint-ruff lint-mypy lint-imports $(CLIENT_LINT_CHECKS)
TEST_CHECKS := $(CLIENTS:%=test-client-%) test-python
PARALLEL_MAKE = $(MAKE) --no-print-directory --jobs --keep-going --output-sync=target

.PHONY: setup demo test test-quick score lint lock $(LINT_CHECKS) $(TEST_CHECKS)

# Fills the cache of compiled code, so that the first run does not wait for it.
setup: $(INSTALLED)
	$(BIN)/python -c "from forkhunt.runtimes.precompilation import compile_package; compile_package()"

demo: $(INSTALLED)
	$(BIN)/forkhunt demo

test: $(INSTALLED)
	+@$(PARALLEL_MAKE) $(LINT_CHECKS) $(TEST_CHECKS)

test-quick: $(INSTALLED)
	$(BIN)/pytest --quiet --numprocesses logical --maxprocesses 16 --dist worksteal -m "not slow" $(PYTEST_FLAGS)

# docs/benchmarks.md describes it. SCORE_FLAGS=--help lists its options.
score: $(INSTALLED)
	$(BIN)/python -m benchmarks.score $(SCORE_FLAGS)

lint: $(INSTALLED)
	+@$(PARALLEL_MAKE) $(LINT_CHECKS)

# Keeps the current pins where it can. LOCK_FLAGS=--upgrade takes the newest versions.
lock:
	$(BIN)/uv pip compile pyproject.toml --extra dev --python-version 3.11 --python-platform linux \
		--no-emit-package setuptools \
		--no-annotate --custom-compile-command "make lock" --quiet --output-file requirements.txt $(LOCK_FLAGS)

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint requirements.txt uv

$(INSTALLED): pyproject.toml requirements.txt | $(BIN)/uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode \
		--requirement requirements.txt --editable '.[dev]'
	@touch $@

lint-ruff: $(INSTALLED)
	$(BIN)/ruff check
	$(BIN)/ruff format --check

lint-mypy: $(INSTALLED)
	$(BIN)/mypy

lint-imports: $(INSTALLED)
	$(BIN)/lint-imports

$(CLIENT_LINT_CHECKS): lint-client-%: $(INSTALLED)
	$(BIN)/python scripts/check_client.py $* lint

$(CLIENTS:%=test-client-%): test-client-%: $(INSTALLED)
	$(BIN)/python scripts/check_client.py $* test

test-python: $(INSTALLED)
	$(BIN)/pytest --quiet --numprocesses logical --maxprocesses 16 --dist worksteal $(PYTEST_FLAGS)
