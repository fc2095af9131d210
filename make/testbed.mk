# The test bed; see docs/testing/testbed.md. Runs need root.
SCENARIO ?= smoke
RUN_DIRECTORY ?= build/runs/$(SCENARIO)

.PHONY: scenario testbed-bundle

scenario: release packages-test
	$(PYTHON) -m testbed run tests/scenarios/$(SCENARIO).toml --output $(RUN_DIRECTORY)
	$(PYTHON) -m checker $(RUN_DIRECTORY)

testbed-bundle: release packages-test
	rm -rf build/bundle
	tests/testbed/bundle.sh build/release build/bundle
