# Placement and repair; see docs/design/replication.md.
.PHONY: bench-slots bench-storm-memory sim-year-one sim-released-year-one sim-nights

bench-slots: release
	build/release/bin/slots_benchmark

# Needs root, and 25 GB of memory and disk.
bench-storm-memory: release packages-test
	$(PYTHON) tools/bench_storm_memory.py $(BENCH_OPTIONS)

# Each seed takes 5 to 30 minutes and up to 4 GB. Example: make sim-year-one YEAR_ONE=year-five
YEAR_ONE ?= year-one
sim-year-one: release
	seq 10 | xargs -P 4 -n 1 env $(SIMULATOR) run $(YEAR_ONE) --json --log-level off --seed

# The same ten storms in the simulator of release 0.1.0.
sim-released-year-one: release
	mkdir -p build/released-sim
	git archive $(RELEASED_COMMIT) | tar -x -C build/released-sim
	patch -d build/released-sim -p 1 < testing/simulator/released_year_one.patch
	cd build/released-sim && cmake --preset release && ninja -C build/release larkspur-sim
	seq 10 | xargs -P 4 -I SEED sh -c '$(SIMULATOR) run year-one-links --json --log-level off --seed SEED | \
	  build/released-sim/build/release/bin/larkspur-sim run year-one --json --log-level off --seed SEED'

# About 40 minutes; nights-most takes over an hour.
sim-nights: release
	printf '%s\n' nights nights-most nights-full | \
	  xargs -P 3 -n 1 env $(SIMULATOR) run --json --log-level off
