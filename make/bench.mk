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
