# Placement and repair; see docs/design/replication.md.
.PHONY: bench-slots sim-year-one sim-nights test-upgrade

RELEASED_COMMIT := 2f6a5d8
RELEASED_BIN ?= build/released/build/release/bin

bench-slots: release
	build/release/bin/slots_benchmark

# Each seed takes about 15 minutes and 4 GB.
sim-year-one: release
	seq 10 | xargs -P 4 -n 1 build/release/bin/larkspur-sim run year-one --json --log-level off --seed

# About 40 minutes; nights-most takes over an hour.
sim-nights: release
	printf '%s\n' nights nights-most nights-full | \
	  xargs -P 3 -n 1 env $(SIMULATOR) run --json --log-level off

build/released/build/release/bin:
	mkdir -p build/released
	git archive $(RELEASED_COMMIT) | tar -x -C build/released
	$(MAKE) -C build/released programs

test-upgrade: release packages-test $(RELEASED_BIN)
	RELEASED_BIN=$(abspath $(RELEASED_BIN)) $(PYTHON) -m pytest -rA tests/upgrade/campaign.py
