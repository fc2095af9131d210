.PHONY: datapath-campaign

# The full-size simulations of uploads, payments and link rates. They take a few minutes.
datapath-campaign: release
	printf '%s\n' client_test dishonest_test | xargs -P 2 -I {} \
	  build/release/test/{} --gtest_also_run_disabled_tests --gtest_filter='*.DISABLED_*'
