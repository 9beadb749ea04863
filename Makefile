PYTHON ?= python3
BIN := .venv/bin
SOURCES := pyproject.toml $(wildcard setup.py src/tenfold/*/*.c src/tenfold/*/*.h)

.PHONY: setup demo test lint clean

setup: .venv/ready

.venv/ready: $(SOURCES)
	PYTHON=$(PYTHON) scripts/install-system-packages build
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --editable ".[dev]"
	$(BIN)/python -m compileall -q src
	touch $@

demo: setup
	PATH="$(CURDIR)/$(BIN):$$PATH" scripts/demo

test: setup
	scripts/install-system-packages test
	$(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

clean:
	rm -rf .venv build dist src/*.egg-info src/tenfold/*/*.so
