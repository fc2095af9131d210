.PHONY: bench-section bench bench-library

# Example: make bench BENCH_OPTIONS='--input card --nodes 50'
bench: programs packages-test
	$(PYTHON) tools/bench.py $(BENCH_OPTIONS)

bench-section: programs packages-test
	$(PYTHON) tools/bench_section.py $(BENCH_OPTIONS)

bench-library: programs packages-test
	$(PYTHON) tools/bench_library.py $(BENCH_OPTIONS)

.PHONY: bench-playback

# Needs root. Example: make bench-playback BENCH_OPTIONS='--link-mbit 400 --readers mount'
bench-playback: release packages-test
	$(PYTHON) tools/bench_playback.py $(BENCH_OPTIONS)

.PHONY: bench-links

# Needs root. Compares with the programs of BASELINE_COMMIT, by default release 0.3.0.
# Example: make bench-links BENCH_OPTIONS='--scenarios link-300 --seeds 1 2 3 4 5'
BASELINE_COMMIT ?= 02ebdfc3
BASELINE_BIN := build/$(BASELINE_COMMIT)/build/release/bin
bench-links: release packages-test $(BASELINE_BIN)
	$(PYTHON) tools/compare_builds.py --programs $(BASELINE_BIN) build/release/bin $(BENCH_OPTIONS)

.PHONY: bench-transfers

# Needs root. Example: make bench-transfers SCENARIO=gigabit-300 BENCH_OPTIONS='--reads get'
bench-transfers: release packages-test
	$(PYTHON) tools/bench_transfers.py $(SCENARIO) $(BENCH_OPTIONS)

.PHONY: bench-s3
bench-s3: programs packages-test build/s3-clients/bin/aws
	$(PYTHON) tools/bench_s3.py

.PHONY: bench-teams
bench-teams: programs packages-test
	$(PYTHON) tools/bench_teams.py
