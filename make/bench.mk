.PHONY: bench

# Example: make bench BENCH_OPTIONS='--input card --nodes 50'
bench: programs packages-test
	$(PYTHON) tools/bench.py $(BENCH_OPTIONS)
