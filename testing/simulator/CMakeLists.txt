larkspur_add_module(simulator
  PUBLIC larkspur_cli larkspur_cluster
  PRIVATE larkspur_accounting larkspur_dishonest larkspur_placement larkspur_account_api larkspur_test_support
  TEST larkspur_accounting)

add_executable(larkspur-sim main.cpp)
target_link_libraries(larkspur-sim PRIVATE larkspur_simulator)

# A seed takes about a second, and ten times as long under sanitizers. 100 consecutive seeds include
# every scenario.
if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  set(shard_count 16)
  set(shard_size 1)
else()
  set(shard_count 32)
  set(shard_size 10)
  add_test(NAME simulator.SharedCoreStorm COMMAND larkspur-sim run shared-core-storm --nodes 500)
  add_test(NAME simulator.nights-short COMMAND larkspur-sim run nights-short)
  add_test(NAME simulator.card COMMAND larkspur-sim campaign --scenario card --seeds 4 --jobs 1)
  foreach(scenario IN ITEMS restart-all restart-half split)
    add_test(NAME simulator.${scenario} COMMAND larkspur-sim run ${scenario} --nodes 60)
  endforeach()
endif()
math(EXPR last_seed "${shard_count} * ${shard_size} - 1")
foreach(first_seed RANGE 0 ${last_seed} ${shard_size})
  # The last third of the seeds run without relayed nodes.
  math(EXPR relayed_nodes "1 - 3 * ${first_seed} / (2 * ${last_seed})")
  add_test(NAME simulator.Seeds.From${first_seed}
           COMMAND larkspur-sim campaign --first-seed ${first_seed} --seeds ${shard_size} --jobs 1
                   --relayed-nodes ${relayed_nodes})
endforeach()
