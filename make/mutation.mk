.PHONY: mutations

# Shows that the checker fails on deliberately broken builds; see docs/testing/promises.md. Needs root.
mutations: release packages-test
	rm -rf build/mutation/runs
	$(PYTHON) -m mutation build build/mutation $(MUTATIONS)
	$(PYTHON) -m mutation run build/mutation $(MUTATIONS)
