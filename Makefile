# build  a release build in .venv: .venv/bin/python and .venv/bin/moorings
# demo   a small ocean model on a local cluster
# test   everything: lint, the Rust tests and the Python tests
# quick  the same without the model checks, the full simulator, and the slow or heavy Python tests
# audit  every promise, judged from what clients record under faults: 45 minutes on 12 cores.
#        AUDIT=full does it under full load: 12 minutes on 32 cores. AUDIT=--help lists the rest
# install  the C library and the Fortran modules, under PREFIX (default ~/.local)
# dist   a manylinux wheel and a source archive, in DIST (default dist)
# journal  the journal's indexes
# site   the documents as a site, in build/site; a broken link fails it
# compare  compare-sizes (beside Ray, MPI, ADIOS2 and a socket), compare-streams (beside ADIOS2), then compare-load (beside Ray and Dask);
#          COMPARE=--help lists the flags of each

PYTHON ?= python3
PREFIX ?= $(HOME)/.local
DIST ?= dist
BIN := .venv/bin
TARGET := $(or $(CARGO_TARGET_DIR),target)
RELEASE := $(TARGET)$(addprefix /,$(CARGO_BUILD_TARGET))/release
PYTEST := $(BIN)/python -m pytest
TEST_RUST := cargo test --workspace --exclude moorings-model --exclude moorings-sim --no-fail-fast
# tests/conftest.py goes by the cores.
JOBS := auto
# Neighbouring tests are alike in length, so they are dealt out one at a time.
SIDE_BY_SIDE := -n $(JOBS) --dist load --maxschedchunk 1
# Runs the Python tests that have these marks, and records how long each took.
pytest = $(PYTEST) --junit-xml build/test/$@.xml -m "$(1)"

# Replaces a file by renaming, so that a program that is running from it is not disturbed.
replace = cmp -s $(1) $(2) || { cp $(1) $(2).new && mv $(2).new $(2); }
# Installs the list of requirements that pyproject.toml has at this place.
require = $(BIN)/python -c 'import tomllib; \
	print(*tomllib.load(open("pyproject.toml", "rb"))$(1), sep="\n")' > $@.new && \
	$(@D)/bin/pip install --quiet --disable-pip-version-check -r $@.new && mv $@.new $@

.PHONY: audit build compare demo test quick lint clean compare-sizes compare-streams compare-load library header
.PHONY: install journal deny dist site tools build-tests test-model test-sim test-rust test-package
.PHONY: build-sim test-seeds test-expected test-slow test-fast test-heavy
.NOTPARALLEL:

# The Python packages are used where they lie, so an edit to one needs no build.
build: .venv/requirements.txt
	@printf '%s\n' "$(CURDIR)"/python "$(CURDIR)"/bench/workloads "$(CURDIR)"/testing/check \
		> "$$($(BIN)/python -c 'import site; print(site.getsitepackages()[0])')/moorings.pth"
	cargo build --release -p moorings-cli -p moorings-python -p moorings-bench
	@$(call replace,$(RELEASE)/moorings-bench,$(BIN)/moorings-bench)
	@$(call replace,$(RELEASE)/moorings,$(BIN)/moorings)
	@$(call replace,$(RELEASE)/libmoorings_native.so,python/moorings/_native.abi3.so)

library:
	cargo build --release -p moorings-c

header:
	MOORINGS_WRITE_HEADER=1 cargo test -p moorings-c --test header

install: VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
install: SONAME = libmoorings.so.$(basename $(VERSION))
install: TO = $(DESTDIR)$(PREFIX)
install: library
	install -D -m 755 $(RELEASE)/libmoorings.so "$(TO)/lib/$(SONAME)"
	ln -sf $(SONAME) "$(TO)/lib/libmoorings.so"
	install -D -m 644 -t "$(TO)/lib" $(RELEASE)/libmoorings.a
	install -D -m 644 -t "$(TO)/include" crates/c/include/moorings.h
	install -D -m 644 -t "$(TO)/share/moorings" bindings/fortran/moorings*
	install -D -m 644 -t "$(TO)/lib/pkgconfig" crates/c/install/*.pc
	install -D -m 644 -t "$(TO)/lib/cmake/Moorings" crates/c/install/*.cmake
	sed -i 's/@VERSION@/$(VERSION)/; s/@SONAME@/$(SONAME)/' \
		"$(TO)/lib/pkgconfig/moorings.pc" "$(TO)"/lib/cmake/Moorings/*

dist: .tools/dist/requirements.txt
	scripts/build-dist "$(DIST)"

journal:
	$(PYTHON) scripts/index_journal.py

site: .tools/site/requirements.txt
	PATH="$(CURDIR)/.tools/site/bin:$$PATH" mkdocs build

# Add DENY=advisories where the RustSec database can be fetched.
deny: .tools/deny/requirements.txt
	.tools/deny/bin/cargo-deny --locked check --hide-inclusion-graph bans licenses sources $(DENY)

demo: build
	$(BIN)/moorings demo

audit: build .venv/requirements-test.txt
	PYTHONPATH=tests $(BIN)/python -m audit $(AUDIT)

compare: compare-sizes compare-streams compare-load

compare-sizes: build .tools/peers/requirements.txt .tools/adios2/bin/python
	.tools/peers/bin/python bench/compare/by_size.py $(COMPARE)

compare-streams: build library .tools/adios2-mpi/bin/mpirun
	$(BIN)/python bench/compare/streams.py $(COMPARE)

compare-load: build .tools/peers/requirements.txt
	.tools/peers/bin/python bench/compare/compare.py $(COMPARE)

test: .venv/requirements.txt
	@$(BIN)/python scripts/run_tests.py

quick: lint build library test-rust
	cargo run --profile test -p moorings-sim -- seeds --count 100
	$(PYTEST) $(SIDE_BY_SIDE) -m "not slow and not heavy"

# Builds in one folder wait for each other, so Clippy and the model checks have their own.
lint: .venv/requirements-test.txt
	cargo fmt --all --check
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/python scripts/index_journal.py --check
	$(BIN)/mypy
	for example in examples/*/; do $(BIN)/mypy $$example || exit; done
	cargo clippy --target-dir $(TARGET)/lint --workspace --all-targets -- -D warnings

# The model checks and the simulator take every core that the builds leave.
test-model:
	cargo test --profile model --target-dir $(TARGET)/model -p moorings-model --no-run
	nice cargo test --profile model --target-dir $(TARGET)/model -p moorings-model --no-fail-fast

# Cargo runs one file of tests at a time, and only the seeds fill many cores.
test-seeds: build-sim
	nice cargo test -p moorings-sim --test seeds

test-sim: SIM_TESTS = $(basename $(notdir $(wildcard testing/sim/tests/*.rs))) \
	$(patsubst testing/sim/tests/%/main.rs,%,$(wildcard testing/sim/tests/*/main.rs))
test-sim: build-sim
	nice cargo test -p moorings-sim --no-fail-fast --lib --bins \
		$(addprefix --test=,$(filter-out seeds,$(SIM_TESTS)))
	cargo test -p moorings-sim --doc

build-sim:
	cargo test -p moorings-sim --no-run

# tests/judges/test_check.py breaks the last on purpose.
build-tests:
	$(TEST_RUST) --no-run
	cargo build --profile test -p moorings-cli

test-rust:
	$(TEST_RUST)

tools: .tools/other-python/requirements.txt .tools/open-mpi-5/bin/mpirun .tools/mpich/bin/mpirun
tools: .tools/libraries/requirements.txt .tools/oldest-numpy/requirements.txt
tools: .tools/dist/requirements.txt

# Between them these run each Python test once. They need `make build library tools` first.
test-expected test-slow test-fast test-heavy test-package: .venv/requirements-test.txt

test-expected:
	$(call pytest,xfail and not heavy) $(SIDE_BY_SIDE)

test-slow:
	$(call pytest,slow and not xfail and not heavy) $(SIDE_BY_SIDE)

test-fast:
	$(call pytest,not slow and not xfail and not heavy) $(SIDE_BY_SIDE)

test-heavy:
	$(call pytest,heavy and not builds)

test-package:
	$(call pytest,heavy and builds)

# The quick tests of one folder, as in `make test-puts`.
test-%: build library .venv/requirements-test.txt
	$(PYTEST) tests/$* $(SIDE_BY_SIDE) -m "not slow and not heavy"

# The main tests of a put, a handoff and a stream's step.
test-tour: build .venv/requirements-test.txt
	$(PYTEST) tests/puts/test_puts.py tests/handoffs/test_exchange.py \
		tests/streams/test_team_writers.py $(SIDE_BY_SIDE) -m "not slow and not heavy"

# Without a second Python, the tests that need it say that they were left out. With CI=true they fail.
.tools/other-python/requirements.txt: pyproject.toml | $(BIN)/python
	-scripts/install-other-python

# The same goes for this. Debian 12 has Open MPI 4.
.tools/open-mpi-5/bin/mpirun:
	-micromamba create --quiet --yes --prefix "$(CURDIR)/.tools/open-mpi-5" \
		--override-channels --channel conda-forge openmpi=5

.tools/mpich/bin/mpirun:
	-micromamba create --quiet --yes --prefix "$(CURDIR)/.tools/mpich" \
		--override-channels --channel conda-forge mpich

.tools/adios2/bin/python:
	-micromamba create --quiet --yes --prefix "$(CURDIR)/.tools/adios2" \
		--override-channels --channel conda-forge 'adios2=*=nompi*' numpy

.tools/adios2-mpi/bin/mpirun:
	-micromamba create --quiet --yes --prefix "$(CURDIR)/.tools/adios2-mpi" \
		--override-channels --channel conda-forge 'adios2=*=mpi_mpich*'

.tools/libraries/requirements.txt: pyproject.toml | $(BIN)/python
	-scripts/install-libraries

# A folder for PYTHONPATH. It has no wheel for Python 3.13 or later.
.tools/oldest-numpy/requirements.txt: | $(BIN)/python
	-$(BIN)/pip install --quiet --disable-pip-version-check --only-binary :all: --upgrade \
		--no-warn-conflicts --target $(@D) numpy==1.26.0 && touch $@

clean:
	rm -rf .venv .tools build python/moorings/*.so python/*.egg-info
	cargo clean

$(BIN)/python:
	@command -v cargo >/dev/null || { echo "Moorings is built with Rust: see https://rustup.rs"; exit 1; }
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or \
		sys.exit("Moorings needs Python 3.11 or later: name one, as in make PYTHON=python3.12")'
	$(PYTHON) -m venv .venv || { rm -rf .venv; exit 1; }

.venv/requirements.txt: pyproject.toml | $(BIN)/python
	@$(call require,["project"]["dependencies"])

.venv/requirements-test.txt: pyproject.toml .venv/requirements.txt
	@$(call require,["dependency-groups"]["test"])

.tools/%/requirements.txt: pyproject.toml | $(BIN)/python
	$(PYTHON) -m venv $(@D)
	@$(call require,["dependency-groups"]["$*"])

.tools/peers/requirements.txt: bench/compare/requirements.txt
	$(PYTHON) -m venv .tools/peers
	.tools/peers/bin/pip install --quiet --disable-pip-version-check -r $<
	cp $< $@
