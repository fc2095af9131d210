.PHONY: test-faults test-faults-quick

# The fault tests mostly wait.
FAULT_TESTS = $(PYTHON) -m pytest -q -rfEX tests/faults --numprocesses $$((($(JOBS) + 1) / 2)) \
  --dist loadfile

test-faults-quick: release packages-test
	$(FAULT_TESTS) -m 'not slow'

test-faults: release packages-test build/released/build/release/bin
	RELEASED_BIN=$(abspath $(RELEASED_BIN)) $(FAULT_TESTS)
