.PHONY: bench bench-library

# Example: make bench BENCH_OPTIONS='--input card --nodes 50'
bench: programs packages-test
	$(PYTHON) tools/bench.py $(BENCH_OPTIONS)

bench-library: programs packages-test
	$(PYTHON) tools/bench_library.py $(BENCH_OPTIONS)
