if(NOT BUILD_TESTING)
  return()
endif()

larkspur_add_module(simulator
  PUBLIC larkspur_cli_support larkspur_sim_cluster
  PRIVATE larkspur_books larkspur_dishonest
  TEST larkspur_books)

add_executable(larkspur-sim main.cpp)
target_link_libraries(larkspur-sim PRIVATE larkspur_simulator)
