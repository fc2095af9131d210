.PHONY: fuzz

# Runs the fuzz targets in parallel under ASan and UBSan. The corpora stay in build/fuzz/corpus.
# Example: make fuzz FUZZ_SECONDS=60 FUZZ_TARGETS='frame link'
FUZZ_SECONDS ?= 600
FUZZ_TARGETS ?= $(patsubst tests/fuzz/%_fuzzer.cpp,%,$(wildcard tests/fuzz/*_fuzzer.cpp))

fuzz: packages-build packages-test
	cmake --preset fuzz --log-level=WARNING
	cmake --build --preset fuzz
	printf '%s\n' $(FUZZ_TARGETS) | \
	  xargs -n 1 -P $(JOBS) tests/fuzz/run_fuzzer.sh build/fuzz $(FUZZ_SECONDS)
