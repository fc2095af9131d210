.PHONY: test-faults test-faults-quick test-open-scenarios

# The fault tests mostly wait.
FAULT_TESTS = $(PYTHON) -m pytest -q -rfEX tests/faults --numprocesses $$((($(JOBS) * 3 + 3) / 4))

test-faults-quick: release packages-test
	$(FAULT_TESTS) -m 'not slow'

test-faults: release packages-test earlier-releases
	$(RELEASE_VARIABLES) $(FAULT_TESTS)

test-open-scenarios: release packages-test
	$(PYTHON) -m pytest -rfEX tests/scenarios
