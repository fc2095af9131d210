.PHONY: bench-transport

bench-transport: release
	build/release/test/transport_benchmark
