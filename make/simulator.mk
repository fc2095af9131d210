# Long simulations; see docs/simulator.md.
SIMULATOR := build/release/bin/larkspur-sim
SIM_JOBS ?= 16

.PHONY: sim-campaign sim-storm

sim-campaign: release
	$(SIMULATOR) campaign --seeds 10000 --jobs $(SIM_JOBS) $(SIM_OPTIONS)

sim-storm: release
	$(SIMULATOR) run storm --threads $(SIM_JOBS) --max-memory 20G --log-level error --json $(SIM_OPTIONS)
