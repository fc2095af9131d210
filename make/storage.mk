.PHONY: bench-store bench-large-store

# The directory selects the disk that is measured.
STORE_DIRECTORY ?= build

bench-store: release
	for run in 1 2 3; do for concurrency in 1 16; do for design in segments files; do \
	  build/release/bin/store_benchmark throughput --directory $(STORE_DIRECTORY) \
	    --design $$design --concurrency $$concurrency || exit; \
	done; done; done

bench-large-store: release
	$(PYTHON) tools/bench_large_store.py --directory $(STORE_DIRECTORY)
