# Every target works on a fresh Debian 12 or 13: it first installs whatever is missing.

# A compiler can take 2 GiB, so memory may allow fewer at once than there are cores.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { fit = int($$2 / 2097152); \
          print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
# Tests mostly wait, for leases and timeouts, so several clusters can run side by side.
TESTS_AT_ONCE = $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# The C++ tests run beside those. Sanitized tests need more of the processor.
PROGRAMS_AT_ONCE = $(shell echo $$(( ($(JOBS) + 6) / 7 )))
CXX_FILES = $(shell find src -name '*.cc' -o -name '*.h')

FUZZ_SECONDS ?= 60
SANITIZERS_address = address,undefined
SANITIZERS_thread = thread
# What runs on real clusters under the sanitizers, which slow the kernels too much for the rest.
SANITIZED_TESTS = $(patsubst %,tests/test_%.py,restarting_nodes jobs care bad_input hostile_input \
                    command_line planning_at_full_size) -k 'not intermediates_larger_than_a_node'

.PHONY: build wheel test test-programs test-python deployment soak mutants sanitize fuzz demo lint \
  format packages clean

build: build/build.ninja .venv/package.stamp
	ninja -C build -j$(JOBS) harrow
	ln -sf ../../build/harrow .venv/bin/harrow

# dist/harrow_tn-*.whl holds all of Harrow, and installs without root.
wheel: .venv/wheel.stamp
	rm -rf build-wheel/plain dist/harrow_tn-*.whl
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) .venv/bin/pip wheel . --no-deps --verbose \
	  --wheel-dir build-wheel/plain --config-settings build-dir=build-wheel/cmake
	.venv/bin/python deploy/wheel/finish.py build-wheel/plain/*.whl dist

test: build .venv/tools.stamp
	@tools/install-packages chromium chromium-driver
	ninja -C build -j$(JOBS)
	@# Or the first clusters would share the disk with the writing of gigabytes of new programs.
	@sync --file-system build
	@$(MAKE) --no-print-directory --keep-going --jobs=2 test-programs test-python

test-programs:
	ctest --test-dir build --output-on-failure --no-tests=error -j$(PROGRAMS_AT_ONCE) \
	  > build/ctest.log; code=$$?; echo; cat build/ctest.log; exit $$code

test-python:
	.venv/bin/pytest --numprocesses $(TESTS_AT_ONCE) --dist loadfile --no-loadscope-reorder

# At least 500 faults under load; SOAK="--seed 7 --clusters 2" passes options.
soak: build .venv/tools.stamp
	ninja -C build -j$(JOBS) harrow_next
	.venv/bin/python -m tests.faults.soak $(SOAK)

# Shows that the checker catches builds that each lack a safeguard; MUTANTS="--only NAME" picks one.
mutants: build
	.venv/bin/python -m tests.faults.mutants --jobs $(JOBS) $(MUTANTS)

sanitize: sanitize-address sanitize-thread build
	JOBS=$(JOBS) .venv/bin/python tools/check_unwinding.py

sanitize-%: .venv/tools.stamp
	cmake -S . -B build-$* -G Ninja -DHARROW_SANITIZE=$(SANITIZERS_$*)
	ninja -C build-$* -j$(JOBS) harrow test_programs fuzz_programs
	tools/sanitize build-$* ctest --test-dir build-$* --output-on-failure -j$(PROGRAMS_AT_ONCE)
	tools/sanitize build-$* .venv/bin/pytest --numprocesses $(PROGRAMS_AT_ONCE) --dist loadfile \
	  $(SANITIZED_TESTS)

# Debian's default clang, 14, cannot compile libstdc++'s ranges.
fuzz:
	@tools/install-packages clang-19 libclang-rt-19-dev llvm-19
	CC=clang-19 CXX=clang++-19 cmake -S . -B build-fuzz -G Ninja \
	  -DHARROW_SANITIZE=address,undefined,fuzzer-no-link
	ninja -C build-fuzz -j$(JOBS) fuzz_programs
	tools/fuzz build-fuzz $(FUZZ_SECONDS) $(JOBS)

# Tries deploy/ on a real systemd, Slurm and Prometheus, and the wheel on bare systems. Needs root.
deployment: build wheel .venv/tools.stamp
	@tools/install-packages debootstrap munge prometheus slurm-client slurmctld slurmd \
	  systemd-container
	.venv/bin/pytest tests/systemd/trial.py tests/slurm/trial.py tests/wheel/trial.py \
	  tests/wheel/pip_trial.py tests/test_metrics.py

demo: build
	.venv/bin/python -m bench.demo

lint: build/build.ninja .venv/tools.stamp
	@tools/install-packages clang-tidy-19
	@clang-format --dry-run --Werror $(CXX_FILES)
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	.venv/bin/python tools/check_includes.py
	.venv/bin/python tools/check_links.py
	JOBS=$(JOBS) .venv/bin/python tools/check_sources.py

format: .venv/tools.stamp
	@clang-format -i $(CXX_FILES)
	.venv/bin/ruff check --select I --fix
	.venv/bin/ruff format

clean:
	rm -rf build build-address build-thread build-fuzz build-wheel dist .venv

packages:
	@tools/install-packages

build/build.ninja: | packages
	cmake -S . -B build -G Ninja

.venv/package.stamp: pyproject.toml | packages
	/usr/bin/python3 -m venv .venv
	.venv/bin/pip install --quiet --editable .
	touch $@

.venv/tools.stamp: .venv/package.stamp
	.venv/bin/pip install --quiet --editable '.[dev]'
	touch $@

.venv/wheel.stamp: .venv/package.stamp
	.venv/bin/pip install --quiet --editable '.[wheel]'
	touch $@
