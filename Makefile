# Every target works on a fresh Debian 12: it first installs whatever is missing.

# A compiler can take 2 GiB, so memory may allow fewer at once than there are cores.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { fit = int($$2 / 2097152); \
          print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)
CXX_FILES = $(shell find src -name '*.cc' -o -name '*.h')

.PHONY: build test soak demo lint format packages clean

build: build/build.ninja .venv/package.stamp
	ninja -C build -j$(JOBS) harrow
	ln -sf ../../build/harrow .venv/bin/harrow

test: build .venv/tools.stamp
	ninja -C build -j$(JOBS)
	ctest --test-dir build --output-on-failure --no-tests=error -j$$(( ($(JOBS) + 7) / 8 ))
	.venv/bin/pytest

# At least 500 faults under load; SOAK="--seed 7 --clusters 2" passes options.
soak: build
	.venv/bin/python -m tests.faults.soak $(SOAK)

demo: build
	.venv/bin/python -m bench.demo

lint: .venv/tools.stamp
	@clang-format --dry-run --Werror $(CXX_FILES)
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	.venv/bin/python tools/check_includes.py

format: .venv/tools.stamp
	@clang-format -i $(CXX_FILES)
	.venv/bin/ruff check --select I --fix
	.venv/bin/ruff format

clean:
	rm -rf build .venv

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
