# The programs of earlier releases, and the upgrades from them.
.PHONY: earlier-releases test-upgrade test-mixed-uploads

# Releases 0.1.0 to 0.4.0.
RELEASED_COMMIT := 2f6a5d8
RELEASED_BIN ?= build/$(RELEASED_COMMIT)/build/release/bin
PREVIOUS_BIN ?= build/7588595/build/release/bin
RELEASE_0_3_BIN ?= build/02ebdfc3/build/release/bin
RELEASE_0_4_BIN ?= build/e787c440/build/release/bin
# The last release, whose programs work beside the present ones.
LAST_RELEASE_BIN ?= build/f9b22bd3/build/release/bin
RELEASE_VARIABLES = RELEASED_BIN=$(abspath $(RELEASED_BIN)) \
  PREVIOUS_BIN=$(abspath $(PREVIOUS_BIN)) RELEASE_0_3_BIN=$(abspath $(RELEASE_0_3_BIN)) \
  RELEASE_0_4_BIN=$(abspath $(RELEASE_0_4_BIN)) LAST_RELEASE_BIN=$(abspath $(LAST_RELEASE_BIN))

earlier-releases: $(RELEASED_BIN) $(PREVIOUS_BIN) $(RELEASE_0_3_BIN) $(RELEASE_0_4_BIN) \
  $(LAST_RELEASE_BIN)

# The fault tests start the log replicas of 0.4.0 too.
build/e787c440/build/release/bin: TEST_PROGRAMS := larkspur-log-replica

# The programs of a commit.
build/%/build/release/bin:
	mkdir -p build/$*
	git archive $* | tar -x -C build/$*
	$(MAKE) -C build/$* programs
	cmake --build build/$*/build/release --target programs $(TEST_PROGRAMS)

test-upgrade: release packages-test earlier-releases
	$(RELEASE_VARIABLES) $(PYTHON) -m pytest -rA tests/upgrade/filled_networks.py \
	  tests/upgrade/campaign.py

test-mixed-uploads: release packages-test $(RELEASE_0_3_BIN)
	$(RELEASE_VARIABLES) $(PYTHON) -m pytest tests/upgrade/mixed_uploads.py
