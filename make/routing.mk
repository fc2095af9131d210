# Simulates a network of routers alone; see docs/design/membership.md.
ROUTING_NODES ?= 1200
ROUTING_START_SECONDS ?= 20
ROUTING_THREADS ?= 1

.PHONY: bench-routing routing-campaign

bench-routing: release
	GLIBC_TUNABLES=glibc.malloc.hugetlb=1 build/release/bin/routing_benchmark \
	  $(ROUTING_NODES) $(ROUTING_START_SECONDS) $(ROUTING_THREADS)

routing-campaign: release
	build/release/bin/larkspur-sim run fast-start --seed 1 --log-level off
	build/release/test/membership_sim_test --gtest_filter='Seeds/RandomFaultTest.*' --gtest_brief=1 \
	  --gtest_shuffle --gtest_random_seed=1 --gtest_repeat=50
