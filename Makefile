# `make test` sets up what it needs and runs every test. `make check` adds formats and lints.

PYTHON ?= python3
VENV := .venv
TARGET := $(or $(CARGO_TARGET_DIR),target)
export PATH := $(CURDIR)/$(VENV)/bin:$(PATH)
export VIRTUAL_ENV := $(CURDIR)/$(VENV)

.PHONY: test test-rust test-python test-deploy check lint format

test: test-rust test-python test-deploy

# The environment comes first because the Rust tests start an S3 server from it.
test-rust: $(VENV)/.ready
	cargo test --workspace --locked --no-fail-fast

test-python: $(VENV)/.ready
	maturin develop --uv --locked
	pytest

# `cargo build` would choose other features than the tests do, and so compile everything again.
test-deploy: $(VENV)/.ready
	cargo test --workspace --locked --no-run --quiet
	SPARELINE_PROGRAM=$(TARGET)/debug/spareline pytest deploy/tests

check: lint test

lint: $(VENV)/.ready
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --features spareline-python/bindings --locked -- -D warnings
	ruff format --check
	ruff check
	mypy

format: $(VENV)/.ready
	cargo fmt --all
	ruff format

# The tests start hundreds of interpreters, which must not each have to compile torch.
$(VENV)/.ready: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/pip install --quiet uv
	$(VENV)/bin/uv pip install --quiet --compile-bytecode \
		--requirements pyproject.toml --extra torch --group dev --group deploy
	touch $@
