# `make quick` checks a change in a few minutes. `make test` runs all but the long suites.
# Each target sets up what it needs.

PYTHON ?= python3
VENV := .venv
TARGET := $(or $(CARGO_TARGET_DIR),target)
export PATH := $(CURDIR)/$(VENV)/bin:$(PATH)
export VIRTUAL_ENV := $(CURDIR)/$(VENV)

# The environment is downloaded while Rust compiles. Cargo must not take this limit for its own.
MAKEFLAGS += --jobs=2
unexport MAKEFLAGS MFLAGS

# Every development build names the same packages and features, or Cargo would compile much of it
# again. Bindings for Python's stable ABI need no interpreter.
WORKSPACE := --workspace --locked --features spareline-python/bindings
PYO3 := PYO3_NO_PYTHON=1 PYO3_BUILD_EXTENSION_MODULE=1
CARGO_TEST := $(PYO3) cargo test $(WORKSPACE)
# python/tests/conftest.py chooses the number of processes, and the order of the tests.
PYTEST := SPARELINE_PROGRAM=$(TARGET)/debug/spareline \
	pytest --numprocesses=auto --maxprocesses=16 --dist=load --maxschedchunk=1
# The suites of `make test` take their cores from one pool. See testing/cores/README.md.
ON_CORES := testing/cores/cores.py
OWN_CORES := --override-ini=pythonpath=testing/cores -p pytest_cores --durations=10
# torchtitan needs older versions of some libraries than the other tests do. They are kept here,
# and take precedence in its tests only.
TORCHTITAN := $(CURDIR)/$(VENV)/torchtitan
TORCHTITAN_TESTS := --disable-plugin-autoload -p xdist python/tests/test_torchtitan*.py
# Megatron needs CUDA, so it runs on the fake GPU, which has no compiled kernels.
MEGATRON := $(CURDIR)/$(VENV)/megatron
ON_MEGATRON := PYTHONPATH=$(MEGATRON) TORCHDYNAMO_DISABLE=1 testing/fakegpu/run env
MEGATRON_TESTS := python/tests/test_megatron*.py python/tests/test_torchao.py
# The tests with "cuda" or "gpu" in their names run on a model of CUDA and NCCL.
FAKEGPU_TESTS := testing/fakegpu/run env $(PYTEST) $(OWN_CORES) --maxprocesses=8 \
	-k 'cuda or gpu' testing/fakegpu python/tests
CAN_FAKE_A_GPU := command -v $(CXX) > /dev/null && \
	python -c 'import sys, torch; sys.exit(not torch.version.cuda)'

.PHONY: quick quick-rust quick-python test test-rust test-python test-fakegpu test-mesh test-ending \
	test-random test-torchtitan test-torchtitan-full test-deploy test-outside test-seeds test-model \
	test-outside-pytorch test-fakegpu-full test-fakegpu-soak test-older-torch test-struck-loops \
	test-open-bugs test-fixed-bugs test-promises test-promises-short test-older-torch-short \
	test-ports test-wheel fuzz build extension release environments wheel docs lint licenses \
	advisories format golden test-kubernetes test-stores test-simulated test-megatron \
	test-megatron-full test-drills test-units fakegpu lint-rust lint-python cargo-deny

quick: build extension
	$(MAKE) --jobs=3 --keep-going --output-sync --old-file=extension lint quick-rust quick-python

# Without the tests that start real processes, and with fewer seeds.
quick-rust:
	$(CARGO_TEST) --no-fail-fast --lib --bins --test suite --test simulated --test imports \
		--test docs -- --quiet --skip seeds:: --skip sabotage::
	$(TARGET)/debug/spareline-sim --seeds 0..200

# A test in one process needs no more than one core.
quick-python: extension
	$(PYTEST) --quiet -rfE --numprocesses=$$(nproc) -m 'not e2e or quick' python/tests

# Those with the longest tests come first.
SUITES := test-fakegpu test-torchtitan test-megatron test-python test-drills test-units \
	test-deploy test-simulated
test: build extension fakegpu $(TORCHTITAN)/.ready $(MEGATRON)/.ready
	testing/cores/side-by-side $(MORE_SUITES) $(SUITES)

# The Rust tests start an S3 server from the environment.
test-rust: build $(VENV)/.ready
	$(CARGO_TEST) --no-fail-fast

# The Rust tests of real processes.
test-drills: build $(VENV)/.ready
	$(CARGO_TEST) --no-fail-fast --test drill --test by_hand \
		--config 'target."cfg(unix)".runner = "testing/cores/each_rust_test.py 2"'

# All of Cargo's test programs but the three that have their own targets.
OTHER_RUST_TESTS = $(addprefix --test=,$(shell cargo metadata --no-deps --format-version=1 | \
	grep -oP '"kind":\["test"\].*?"name":"\K[^"]+' | grep -vxE 'by_hand|drill|simulated'))
test-units: build $(VENV)/.ready
	$(ON_CORES) 4 sh -c '$(CARGO_TEST) --no-fail-fast --lib --bins $(OTHER_RUST_TESTS); \
		status=$$?; $(CARGO_TEST) --no-fail-fast --doc && exit $$status'

# These have no deadlines, so they run only while a core has nothing else to do.
test-simulated: build
	nice chrt --idle 0 env $(CARGO_TEST) --test simulated

# Buckets on real servers. It needs `minio`, from conda-forge's minio-server, and npm's `azurite`.
test-stores: build
	$(CARGO_TEST) --test suite buckets:: -- --ignored

TESTS ?= python/tests
test-python: extension
	$(PYTEST) $(OWN_CORES) $(TESTS)

test-fakegpu: extension
	if $(CAN_FAKE_A_GPU); then $(FAKEGPU_TESTS); else \
		echo "SKIPPED: the fake GPU needs $(CXX) and a CUDA build of PyTorch"; test -z "$$CI"; fi

# Faults between groups and inside them, in every layout, with one hardware queue and with eight.
test-fakegpu-full: extension
	FULL_FAULTS=1 testing/fakegpu/run pytest --numprocesses=2 python/tests/test_gpu_faults.py \
		python/tests/test_gpu_groups.py python/tests/test_gpu_transfer.py \
		python/tests/test_constant_batch.py python/tests/test_native_groups.py

# A hundred faults in each layout, with one hardware queue and with eight.
test-fakegpu-soak: extension
	SOAK=1 testing/fakegpu/run pytest --numprocesses=2 -rP python/tests/test_gpu_faults.py -k hundred

# The other targets use the newest PyTorch that is supported, and these two by default the oldest.
# The interpreter of its Triton fails with NumPy 2.4.
TORCH_VERSION ?= 2.11
ON_OLDER_TORCH := $(MAKE) VENV=$(VENV)/torch-$(TORCH_VERSION) \
	PINS='torch==$(TORCH_VERSION).* numpy==2.3.*'
test-older-torch:
	$(ON_OLDER_TORCH) test-python
	$(ON_OLDER_TORCH) test-fakegpu

test-older-torch-short:
	$(ON_OLDER_TORCH) test-python \
		TESTS='-n2 $(addprefix python/tests/test_,torch_compat.py parallel.py loop.py tcp_store.py)'

# Dead and slow ports on the gradients' network, each in a network namespace.
test-ports: extension
	FULL_FAULTS=1 pytest python/tests/test_ports.py

# Every fault in every parallel layout, with three groups of four processes.
test-mesh: extension
	FULL_FAULTS=1 pytest python/tests/test_mesh.py python/tests/test_native_groups.py

# A kill, a pause and an exception at each moment between the last step and the main process's exit.
test-ending: extension $(TORCHTITAN)/.ready
	FULL_FAULTS=1 $(PYTEST) python/tests/test_ending.py
	PYTHONPATH=$(TORCHTITAN) FULL_FAULTS=1 $(PYTEST) $(TORCHTITAN_TESTS) -k struck

# Twenty scripts, each through a kill and a blackout, against plain PyTorch, and two fatal batches.
test-struck-loops: extension
	FULL_FAULTS=1 $(PYTEST) --maxprocesses=3 python/tests/test_struck_loops.py
	FULL_FAULTS=1 $(PYTEST) python/tests/test_bad_data.py -k among_two_groups
	FULL_FAULTS=1 $(PYTEST) python/tests/test_trainer_records.py
	FULL_FAULTS=1 $(PYTEST) python/tests/test_evaluate.py

# Random changes of plan and faults on real PyTorch runs. Each seed takes a few minutes.
SEEDS ?= 1..25
test-random: extension
	SEEDS=$(SEEDS) $(PYTEST) --maxprocesses=3 python/tests/test_random_runs.py

test-torchtitan: extension $(TORCHTITAN)/.ready
	PYTHONPATH=$(TORCHTITAN) $(PYTEST) $(OWN_CORES) --maxprocesses=4 $(TORCHTITAN_TESTS)

# Every layout, with three groups. It prints how far each is from plain torchtitan.
test-torchtitan-full: extension $(TORCHTITAN)/.ready
	PYTHONPATH=$(TORCHTITAN) FULL_FAULTS=1 pytest -rP --show-capture=stdout $(TORCHTITAN_TESTS)
	PYTHONPATH=$(TORCHTITAN) FULL_FAULTS=1 testing/fakegpu/run pytest $(TORCHTITAN_TESTS) -k cuda

test-megatron: extension $(MEGATRON)/.ready
	if $(CAN_FAKE_A_GPU); then \
		$(ON_MEGATRON) $(PYTEST) $(OWN_CORES) --maxprocesses=3 $(MEGATRON_TESTS); \
		else echo "SKIPPED: Megatron needs the fake GPU"; test -z "$$CI"; fi

# Every layout, a blackout, a rewind and a change of layout. It prints how far each is from Megatron.
test-megatron-full: extension $(MEGATRON)/.ready
	$(ON_MEGATRON) FULL_FAULTS=1 pytest -rP --show-capture=stdout $(MEGATRON_TESTS)

test-deploy: build extension
	$(PYTEST) $(OWN_CORES) --maxprocesses=3 deploy/tests

# The Helm chart on real pods, in about 15 minutes. testing/kubernetes/README.md says what it needs.
test-kubernetes: extension
	testing/kubernetes/check.sh $$(mktemp -d)/cluster

# A second checker, which sees the command only from outside. Stalls that depend on the machine's
# load are printed, and only a broken promise fails.
test-outside: release $(VENV)/.ready
	cores=$$((($$(nproc) + 6) / 4)) && $(ON_CORES) $$cores python testing/outside/audit.py \
		--jobs $$((cores * 3 / 2)) --only-breaches --program $(TARGET)/release/spareline

# The slow tests of real processes. An open bug is marked `xfail`.
BUG_CASES = SPARELINE_PROGRAM=$(abspath $(TARGET))/release/spareline \
	pytest --numprocesses=auto --dist=load --maxschedchunk=1 $(OWN_CORES) python/tests/slow
test-open-bugs: extension release environments
	$(BUG_CASES) python/tests/open_bugs --maxprocesses=3 -m xfail

test-fixed-bugs: extension release environments
	$(BUG_CASES) -m 'not xfail'

# What clients are told while nodes fail, against each promise. A seed takes two to five minutes.
PROMISE_SEEDS ?= 0..20
test-promises: extension release
	status=0; for family in '' $(addprefix --family=,machines run launch losses restores rollbacks \
		constant evaluate backend cordons relays mistakes trainers slurm pods tutorial); do \
		SPARELINE_PROGRAM=$(TARGET)/release/spareline python testing/promises/check.py $$family \
			--seeds $(PROMISE_SEEDS) --jobs $$((($$(nproc) + 1) / 2)) || status=1; done; \
	SPARELINE_PROCESS_GROUPS=native SPARELINE_PROGRAM=$(TARGET)/release/spareline \
		python testing/promises/check.py --family=sharded --seeds $(PROMISE_SEEDS) \
			--jobs $$((($$(nproc) + 1) / 2)) && exit $$status

# Four seeds with simulated hosts, in which only the bugs that are still open may break a promise.
test-promises-short: release $(VENV)/.ready
	SPARELINE_PROGRAM=$(TARGET)/release/spareline $(ON_CORES) 4 python testing/promises/short.py

# The audit from outside for PyTorch runs, on CPUs and on the fake GPU. Each run takes a few minutes.
test-outside-pytorch: extension
	python testing/outside/pytorch --seeds 0..6
	testing/fakegpu/run python testing/outside/pytorch --seeds 6..12 --device cuda

# The simulator, on 100,000 seeds that depend on the day.
test-seeds:
	first=$$(date +%y%j00000) && cargo run --release --locked -p spareline-sim -- \
		--seeds $$first..$$((first + 100000))

# The model check of the rejoin gate, with larger bounds.
test-model:
	cargo test --release --locked -p spareline-consensus model -- --ignored

FUZZ_S ?= 600
fuzz:
	command -v cargo-fuzz > /dev/null || cargo install --locked cargo-fuzz
	cp Cargo.lock testing/fuzz/
	mkdir -p testing/fuzz/corpus && cp -r testing/fuzz/seeds/. testing/fuzz/corpus
	for target in $$(cargo fuzz list --fuzz-dir testing/fuzz); do \
		cargo fuzz run --fuzz-dir testing/fuzz --sanitizer none $$target -- \
			-max_total_time=$(FUZZ_S) || exit; done

build:
	$(PYO3) cargo build $(WORKSPACE) --lib --bins --examples --tests

# With the examples, Cargo chooses the dependencies' features as it does for the tests.
# `install` makes a new file, so processes that have loaded the old one go on.
extension: $(VENV)/.ready
	$(PYO3) cargo build $(WORKSPACE) --lib --bins --examples
	install --compare $(TARGET)/debug/libspareline_python.so python/spareline/_native.abi3.so
# Each of the tests' interpreters would compile the package anew if it may not write bytecode.
	python -m compileall -q python/spareline python/_spareline_command

# The command, with the features that the wheel has, so that the two share a build.
release:
	$(PYO3) cargo build --release --locked --package spareline-cli --package spareline-python \
		--features spareline-python/bindings --bin spareline

# Compiles the fake GPU, which would otherwise happen beside the first tests.
fakegpu: $(VENV)/.ready
	if $(CAN_FAKE_A_GPU); then testing/fakegpu/run true; fi

environments: fakegpu $(TORCHTITAN)/.ready $(MEGATRON)/.ready
	$(ON_OLDER_TORCH) $(VENV)/torch-$(TORCH_VERSION)/.ready

# The other tests use the source tree. This one installs the package as a user does.
test-wheel: release $(VENV)/.ready
	rm -rf $(TARGET)/wheel-test
	$(ON_CORES) 2 maturin build --release --locked --out $(TARGET)/wheel-test
	uv pip install --quiet --target $(TARGET)/wheel-test/site $(TARGET)/wheel-test/*.whl
	export PYTHONPATH=$(abspath $(TARGET))/wheel-test/site && $(ON_CORES) 3 \
		$$PYTHONPATH/bin/spareline run --groups 2 --dir $(TARGET)/wheel-test/run examples/gpt.py --steps 5

# One wheel for Python 3.11 and later, on any Linux with glibc 2.28 or later. Zig links it.
wheel:
	$(PYTHON) -m venv $(TARGET)/wheel-tools
	$(TARGET)/wheel-tools/bin/pip install --quiet 'maturin[zig]'
	PATH=$(abspath $(TARGET))/wheel-tools/bin:$$PATH maturin build --release --locked --strip \
		--zig --compatibility manylinux_2_28 --out dist

# The site, in target/docs/site. A broken link fails it.
docs:
	rm -rf target/docs/source && mkdir -p target/docs/source
	git ls-files -z | xargs -0 cp --parents -t target/docs/source
	$(PYTHON) -m venv target/docs/tools
	target/docs/tools/bin/pip install --quiet 'zensical<0.2' 'mkdocstrings-python<3' ruff
	target/docs/tools/bin/zensical build --strict --clean

lint: lint-rust lint-python

lint-rust:
	cargo fmt --all --check
	$(PYO3) cargo clippy $(WORKSPACE) --all-targets -- -D warnings

lint-python: $(VENV)/.ready
	ruff format --check
	ruff check
	mypy
	clang-format --dry-run --Werror testing/fakegpu/src/*

cargo-deny:
	command -v cargo-deny > /dev/null || cargo install --quiet --locked cargo-deny

licenses: cargo-deny
	cargo deny --locked check bans licenses sources

# This fetches the RustSec database.
advisories: cargo-deny
	cargo deny --locked check advisories

format: $(VENV)/.ready
	cargo fmt --all
	ruff format
	clang-format -i testing/fakegpu/src/*

# After a change to a message or to the log, and to its version.
golden:
	UPDATE_GOLDEN=1 $(CARGO_TEST) --lib golden_bytes

# The tests start hundreds of interpreters, which must not each have to compile torch.
$(VENV)/.ready: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/pip install --quiet uv
	$(VENV)/bin/uv pip install --quiet --compile-bytecode $(PINS) \
		--requirements pyproject.toml --extra huggingface --extra lightning --group dev --group deploy
	echo $(CURDIR)/python > $$(echo $(VENV)/lib/python*/site-packages)/spareline.pth
	printf '#!%s\nfrom _spareline_command import main\nmain()\n' $(abspath $(VENV))/bin/python \
		> $(VENV)/bin/spareline
	chmod +x $(VENV)/bin/spareline
	touch $@

# PyTorch comes from the main environment, and the CUDA kernels' compiler is not needed.
$(TORCHTITAN)/.ready: $(VENV)/.ready
	rm -rf $(TORCHTITAN)
	printf '%s\n' torch numpy nvidia-cutlass-dsl | $(VENV)/bin/uv pip install --excludes /dev/stdin \
		--quiet --compile-bytecode --target $(TORCHTITAN) --requirements pyproject.toml --extra torchtitan
	touch $@

# Its wheel is for Python 3.12, but the tests use none of its compiled code.
$(MEGATRON)/.ready: $(VENV)/.ready
	rm -rf $(MEGATRON)
	printf '%s\n' torch numpy safetensors | $(VENV)/bin/uv pip install --excludes /dev/stdin --quiet \
		--compile-bytecode --python-version 3.12 --target $(MEGATRON) --requirements pyproject.toml \
		--extra megatron --group precisions --group muon
	touch $@
