# Each target installs the Debian 12 packages that it needs.

BUILD_PACKAGES := ccache clang-19 cmake lld-19 ninja-build protobuf-compiler liburing-dev \
  libabsl-dev libboost1.81-dev libcli11-dev libfmt-dev libgmock-dev libgmp-dev libgtest-dev \
  libjemalloc-dev libmpfr-dev libpg-query-dev libpq-dev libprotobuf-c-dev libprotobuf-dev \
  librapidcheck-dev libre2-dev librocksdb-dev libspdlog-dev libssl-dev libtomlplusplus-dev \
  libutf8proc-dev libxxhash-dev libzstd-dev nlohmann-json3-dev postgresql-server-dev-15 \
  libicu-dev liblz4-dev libstemmer-dev postgresql-15 prometheus-cpp-dev libcurl4-openssl-dev
RUN_PACKAGES := ca-certificates etcd-server locales-all postgresql-client-15 tzdata
TEST_PACKAGES := chromium chromium-driver python3-selenium \
  default-jdk-headless iproute2 libpostgresql-jdbc-java pgbouncer postgresql-15 prometheus \
  python3-asyncpg python3-django python3-psycopg python3-psycopg2 python3-pytest \
  python3-protobuf python3-pytest-xdist sqlsmith python3-sqlalchemy ruby-activerecord ruby-pg sysbench
# Debian has only some of these packages, and its npm conflicts with other builds of Node.js.
NODE_MODULES := tests/clients/node/node_modules
# Debian has no small S3 server. Without micromamba, the tests of S3 are skipped.
S3_SERVER := $(if $(shell command -v micromamba),build/seaweedfs/bin/weed)
SANITIZER_PACKAGES := libclang-rt-19-dev llvm-19
PROFILE_PACKAGES := $(SANITIZER_PACKAGES) postgresql-15 python3-psycopg
LINT_PACKAGES := clang-format-19 clang-tidy-19 flake8 mypy python3-pytest shellcheck

JOBS ?= $(shell nproc)
# Each pytest process runs clusters of about ten nodes.
CLUSTER_JOBS ?= $(shell echo $$(($(JOBS) * 2 / 5)))
# OFF omits ThinLTO and the execution profile, for a quicker edit-build cycle.
OPTIMIZE ?= ON
# What `make build-dev` builds.
TARGETS ?= tessera
FUZZ_SECONDS ?= 15
# A simulation seed takes about 15 times as long under the sanitizers.
SANITIZER_SEED_COUNT ?= 10
# One protection each of statements, commits, snapshots and leases. Empty selects all of them.
MUTATIONS ?= statement_repeated_without_undo commit_ignores_precommit_work \
  worker_snapshot_from_clock_alone lock_of_a_former_primary_counts
# The test programs that start threads of their own.
THREADED_TESTS := runtime_test rpc_test metadata_test pgwire_test
# The test programs that run in virtual time, and so have no timeouts.
SIMULATION_TESTS := '^(.*simulation|model|session)_test\.'

CXX_FILES = $(shell find src tests bench -name '*.cpp' -o -name '*.h')
TIDY_FILES ?= $(CXX_FILES)
SHELL_FILES = $(shell grep -rlE '^.!/usr/bin/env bash' .ci scripts workload bench packaging \
  tests/integration)
PYTHON_FILES = $(shell find tests bench -name '*.py' -not -path '*/node_modules/*')
TYPED_PYTHON_FILES = $(filter bench/% tests/harness/%,$(PYTHON_FILES)) \
  tests/simulation/mutations/mutation_check.py
PROFILE_DIRECTORY := build/instrumented/profiles
REPORT_DIRECTORY := $(CURDIR)/build/reports
CTEST = GTEST_BRIEF=1 ctest --parallel $(JOBS) --output-on-failure --no-tests=error \
  --test-output-truncation head --output-junit $(REPORT_DIRECTORY)/$@-ctest.xml
ASAN_CTEST = TESSERA_SEED_COUNT=$(SANITIZER_SEED_COUNT) $(CTEST) --test-dir build/asan

.PHONY: build build-dev build-tests build-asan build-tsan deb demo packages test test-asan test-tsan fuzz \
  test-asan-units test-asan-simulations test-exclusive test-mutations lint format clean execution-profile \
  record-formats
.NOTPARALLEL:

build:
	@scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES)
	cmake --preset release -DTESSERA_OPTIMIZE=$(OPTIMIZE) --log-level=WARNING
	cmake --build build/release --parallel $(JOBS) --target tessera

build-tests: build
	cmake --build build/release --parallel $(JOBS) --target all benchmarks

build-dev:
	@scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES)
	cmake --preset dev --log-level=WARNING
	cmake --build build/dev --parallel $(JOBS) --target $(TARGETS)

build-asan:
	@scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES) $(SANITIZER_PACKAGES)
	cmake --preset asan --log-level=WARNING
	cmake --build build/asan --parallel $(JOBS) --target all fuzzers

build-tsan:
	@scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES) $(SANITIZER_PACKAGES)
	cmake --preset tsan --log-level=WARNING
	cmake --build build/tsan --parallel $(JOBS) --target $(THREADED_TESTS)

deb: build
	@scripts/install-packages dpkg-dev file
	cd build/release && cpack

# Records the profile that guides the optimization of `make build`.
execution-profile: export TESSERA_BINARY = $(CURDIR)/build/instrumented/tessera
execution-profile: export LLVM_PROFILE_FILE = $(CURDIR)/$(PROFILE_DIRECTORY)/%m.profraw
execution-profile:
	@scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES) $(PROFILE_PACKAGES)
	cmake --preset instrumented --log-level=WARNING
	cmake --build build/instrumented --parallel $(JOBS) --target tessera
	cmake -E rm -rf $(PROFILE_DIRECTORY)
	bench/run workloads/record_profile
	cd $(PROFILE_DIRECTORY) && llvm-profdata-19 merge --sparse --output=tessera.profdata *.profraw
	tar --create --xz --file=cmake/execution_profile.tar.xz -C $(PROFILE_DIRECTORY) tessera.profdata

demo: build
	@scripts/demo

packages: $(NODE_MODULES)
	@scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES) $(TEST_PACKAGES) \
	  $(SANITIZER_PACKAGES) $(LINT_PACKAGES)

$(NODE_MODULES): tests/clients/node/package-lock.json
	@command -v npm >/dev/null || scripts/install-packages npm
	cd $(@D) && npm ci --ignore-scripts --no-audit --no-fund

build/seaweedfs/bin/weed:
	micromamba create --quiet --yes --prefix $(CURDIR)/build/seaweedfs --channel conda-forge seaweedfs

test: build-tests $(NODE_MODULES) $(S3_SERVER)
	@scripts/install-packages $(TEST_PACKAGES)
	$(CTEST) --test-dir build/release
	/usr/bin/python3 -m pytest --numprocesses=$(CLUSTER_JOBS) --dist=loadgroup -m 'not exclusive' \
	  --junitxml=$(REPORT_DIRECTORY)/$@-pytest.xml

# The tests that need much memory, much time or exact timing, one at a time.
test-exclusive: build
	@scripts/install-packages $(TEST_PACKAGES)
	/usr/bin/python3 -m pytest -m exclusive

# Makes the formats of this tree those that later changes must stay compatible with.
record-formats:
	@scripts/install-packages protobuf-compiler python3-protobuf
	/usr/bin/python3 tests/integration/upgrades/format_inventory.py

test-asan: test-asan-units test-asan-simulations

test-asan-units: build-asan
	$(ASAN_CTEST) --exclude-regex $(SIMULATION_TESTS)

test-asan-simulations: build-asan
	$(ASAN_CTEST) --tests-regex $(SIMULATION_TESTS)

test-tsan: build-tsan
	$(CTEST) --test-dir build/tsan --tests-regex '^($(shell echo $(THREADED_TESTS) | tr ' ' '|'))\.'

# The copy of the tree takes its objects from the compiler cache that build-tests fills.
test-mutations: build-tests
	scripts/check-mutations --jobs $(JOBS) $(MUTATIONS)

fuzz: build-asan
	scripts/run-fuzzers $(FUZZ_SECONDS) $(JOBS)

# clang-tidy needs the generated headers.
lint: build
	@scripts/install-packages $(LINT_PACKAGES)
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	shellcheck $(SHELL_FILES)
	flake8 $(PYTHON_FILES)
	MYPYPATH=bench:tests mypy --explicit-package-bases --ignore-missing-imports \
	  --follow-imports=silent $(TYPED_PYTHON_FILES)
	@echo $(filter %.cpp,$(filter $(TIDY_FILES),$(CXX_FILES))) | \
	  xargs --no-run-if-empty --max-procs=$(JOBS) --max-args=1 \
	  clang-tidy-19 -p build/release --quiet --extra-arg=-fno-caret-diagnostics

format:
	@scripts/install-packages clang-format-19
	@clang-format-19 -i $(CXX_FILES)

clean:
	cmake -E rm -rf build/release build/dev build/instrumented build/asan build/tsan
