# Entry points. Each one installs the Debian packages that it needs.
PYTHON := PYTHONPATH=tests:tools /usr/bin/python3
JOBS ?= $(shell nproc)
HALF_JOBS = $(shell echo $$((($(JOBS) + 1) / 2)))

.PHONY: programs release sanitize test test-unit test-system test-sanitize lint lint-tools format clean
.NOTPARALLEL:

# The three programs, in build/release/bin, and what `cmake --install` adds to them.
programs: packages-build
	cmake --preset release --log-level=WARNING
	cmake --build --preset release --target programs

# The programs, tests and benchmarks.
release sanitize: packages-build
	cmake --preset $@ --log-level=WARNING
	cmake --build --preset $@

sanitize: packages-test

packages-%:
	@tools/install_packages.sh $*

# The tests of real processes mostly wait, and the others compute, so they run at the same time.
test: release packages-test build/s3-clients/bin/aws
	tools/make_concurrently.sh 'test-unit test-sanitize JOBS=$(HALF_JOBS)' test-system test-faults-quick

test-unit: release packages-test
	ctest --preset release --parallel $(JOBS)

test-system: release packages-test build/s3-clients/bin/aws
	$(PYTHON) -m pytest -q --numprocesses $$((($(JOBS) + 2) / 3)) --dist loadfile \
	  --ignore tests/faults -m 'not slow'

test-sanitize: sanitize
	ctest --preset sanitize --parallel $(JOBS)

# Debian 12 does not package these linters.
build/ruff/bin/ruff build/biome/bin/biome:
	micromamba create --yes --quiet --prefix $(CURDIR)/build/$(@F) --channel conda-forge $(@F)

# Debian 12's versions predate the checksums that S3 clients now send by default.
build/s3-clients/bin/aws:
	micromamba create --yes --quiet --prefix $(CURDIR)/build/s3-clients --channel conda-forge \
	  awscli rclone restic

lint format: export PATH := $(CURDIR)/build/ruff/bin:$(CURDIR)/build/biome/bin:$(PATH)

lint-tools: release packages-test packages-lint build/ruff/bin/ruff build/biome/bin/biome

lint: lint-tools
	tools/lint.sh

format: packages-lint build/ruff/bin/ruff
	git ls-files '*.cpp' '*.hpp' | xargs clang-format-19 -i
	ruff format --quiet

clean:
	rm -rf build

include $(wildcard make/*.mk)
