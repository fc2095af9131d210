find_package(CLI11 REQUIRED)
add_executable(transport_benchmark main.cpp)
set_target_properties(transport_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(transport_benchmark PRIVATE larkspur_transport CLI11::CLI11)
