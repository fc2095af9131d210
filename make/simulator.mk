# Long simulations; see docs/testing/simulator.md.
# Huge pages and a larger thread cache in malloc; see journal/decisions/simulator-scheduler.md.
HUGE_PAGES := glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864
THREAD_CACHE := glibc.malloc.tcache_count=4000:glibc.malloc.mxfast=0
SIMULATOR := GLIBC_TUNABLES=$(HUGE_PAGES):$(THREAD_CACHE) build/release/bin/larkspur-sim
SIM_JOBS ?= 16

.PHONY: sim-campaign sim-storm

sim-campaign: release
	$(SIMULATOR) campaign --seeds 10000 --jobs $(SIM_JOBS) $(SIM_OPTIONS)

sim-storm: release
	$(SIMULATOR) run storm --threads $(SIM_JOBS) --max-memory 20G --host 0 --json $(SIM_OPTIONS)
