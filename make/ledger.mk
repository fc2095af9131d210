# The ledger; see docs/design/payments.md and docs/guide/ledger-replication.md.
.PHONY: ledger-cluster bench-ledger accounts-campaign suspension-campaign team-campaign card-campaign test-ledger-failover

ledger-cluster: release packages-test
	$(PYTHON) tools/ledger_cluster.py

# Example: make bench-ledger BENCH_OPTIONS='--database postgresql'
bench-ledger: release packages-test
	$(PYTHON) -u tools/bench_ledger.py $(BENCH_OPTIONS)

# Needs root, for a network namespace with a firewall.
test-ledger-failover: release packages-test
	unshare --net sh -c 'ip link set lo up && $(PYTHON) -m pytest -rA -n 3 tests/failover/campaign.py'

# Thirty simulated days with three nodes that cheat and three that are off at night, and ten
# with a slow node.
suspension-campaign: release
	seq 3 | xargs -P 3 -I SEED build/release/test/ledger_campaign --gtest_filter='*/SEED:-ModelTest.*'

# A team's week under 100 seeds.
team-campaign: release
	build/release/test/account_api_campaign --gtest_filter='*TeamWeek*' --gtest_brief=1

# An ejection, exchange, refill or remount at each step of `put`, with kills and outages.
card-campaign: release
	build/release/test/account_api_campaign --gtest_filter='*CardExchange*' --gtest_brief=1

# The model of the accounts under 10,000 seeded sequences of faults. It takes about four CPU hours.
ACCOUNTS_JOBS ?= $(shell nproc)
accounts-campaign: release
	seq 0 $$(($(ACCOUNTS_JOBS) - 1)) | xargs -P $(ACCOUNTS_JOBS) -I {} \
	  env GTEST_TOTAL_SHARDS=$(ACCOUNTS_JOBS) GTEST_SHARD_INDEX={} \
	  build/release/test/ledger_campaign --gtest_filter='ModelTest.*' --gtest_brief=1
