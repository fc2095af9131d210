.PHONY: datapath-campaign replication-campaign

# The full-size simulations of uploads, payments and link rates. They take a few minutes.
datapath-campaign: release
	printf '%s\n' chunk_transfer dishonest | xargs -P 2 -I {} env build/release/test/{}_campaign

# The comparison of two stores of 700,000 chunks. It takes a few minutes and 4 GB.
replication-campaign: release
	build/release/test/replication_campaign
