.PHONY: bench-transport

bench-transport: release
	build/release/bin/transport_benchmark
