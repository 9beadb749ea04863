PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/pytest --numprocesses auto --maxprocesses 24 --dist worksteal
SOURCES := pyproject.toml constraints.txt $(wildcard setup.py src/tenfold/*/*.c src/tenfold/*/*/*.c src/tenfold/*/*.h)

.PHONY: setup demo test quick quick-tests slow-list test-newest-python test-oldest-dependencies lint wheels test-wheels clean

setup: .venv/ready

.venv/ready: $(SOURCES)
	PYTHON=$(PYTHON) scripts/install-system-packages build
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	LC_ALL=C.UTF-8 $(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable ".[dev]"
# Python reads this file in the locale's encoding, which may lack letters of the absolute path that pip wrote there.
	for file in .venv/lib/*/site-packages/__editable__.tenfold-*.pth; do echo ../../../../src > "$$file"; done
	$(BIN)/python -m compileall -q src
	touch $@

demo: setup
	PATH="$(CURDIR)/$(BIN):$$PATH" scripts/demo

test: setup
	scripts/install-system-packages test
	$(PYTEST)

# For one folder: make quick ONLY=tests/sync
quick: setup
	$(MAKE) --no-print-directory --jobs 2 lint quick-tests

quick-tests: setup
	$(PYTEST) --quick --quiet $(ONLY)

slow-list: setup
	scripts/install-system-packages test
	$(PYTEST) --list-slow

test-newest-python:
	scripts/install-system-packages build
	scripts/install-system-packages test
	scripts/test-newest-python

test-oldest-dependencies: setup
	scripts/install-system-packages test
	scripts/test-oldest-dependencies

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo
	$(BIN)/python scripts/check-circles tenfold.client.directory tenfold.client.history

build/tools/ready:
	PYTHON=$(PYTHON) scripts/install-system-packages build
	$(PYTHON) -m venv build/tools
	build/tools/bin/pip install --quiet --disable-pip-version-check auditwheel build delvewheel patchelf wheel ziglang
	touch $@

wheels: build/tools/ready
	rm -rf dist
	build/tools/bin/python scripts/build-wheels

test-wheels: setup wheels
	scripts/install-system-packages wheels
	$(BIN)/pytest tests/wheels/check_wheels.py

clean:
	rm -rf .venv build dist src/*.egg-info src/tenfold/*/*.so src/tenfold/*/*/*.so
