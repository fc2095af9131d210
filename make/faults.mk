.PHONY: test-faults test-faults-quick test-open-scenarios

# The fault tests mostly wait.
FAULT_TESTS = $(PYTHON) -m pytest -q -rfEX tests/faults --numprocesses $$((($(JOBS) + 1) / 2)) \
  --dist loadfile

test-faults-quick: release packages-test
	$(FAULT_TESTS) -m 'not slow'

RELEASE_0_3_BIN := build/0.3.0/build/release/bin
$(RELEASE_0_3_BIN): COMMIT := 02ebdfc3

test-faults: release packages-test $(RELEASED_BIN) $(PREVIOUS_BIN) $(RELEASE_0_3_BIN)
	RELEASED_BIN=$(abspath $(RELEASED_BIN)) PREVIOUS_BIN=$(abspath $(PREVIOUS_BIN)) \
	  RELEASE_0_3_BIN=$(abspath $(RELEASE_0_3_BIN)) $(FAULT_TESTS)

test-open-scenarios: release packages-test
	$(PYTHON) -m pytest -rfEX tests/scenarios
