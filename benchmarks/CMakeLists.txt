# Defines the program <name>_benchmark from the sources in the directory <name>.
function(larkspur_add_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_executable(${name}_benchmark ${sources})
  target_link_libraries(${name}_benchmark PRIVATE ${ARGN})
endfunction()

find_package(CLI11 REQUIRED)

larkspur_add_benchmark(archive larkspur_archive larkspur_cli larkspur_transport)
larkspur_add_benchmark(durability larkspur_archive)
larkspur_add_benchmark(home larkspur_cli larkspur_transport larkspur_source_upload)
larkspur_add_benchmark(ledger larkspur_accounting larkspur_ledger larkspur_ledger_app larkspur_transport
  larkspur_chunk_transfer larkspur_dht larkspur_world)
larkspur_add_benchmark(routing larkspur_membership_sim)
larkspur_add_benchmark(slots larkspur_placement larkspur_storage larkspur_test_support larkspur_transport)
larkspur_add_benchmark(store larkspur_cli larkspur_storage larkspur_test_support larkspur_transport)
larkspur_add_benchmark(transport larkspur_transport CLI11::CLI11)
