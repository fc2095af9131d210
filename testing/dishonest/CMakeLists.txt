larkspur_add_module(dishonest PUBLIC larkspur_rpc TEST larkspur_cluster)

# Not installed.
add_executable(larkspur-node-dishonest main.cpp)
target_link_libraries(larkspur-node-dishonest PRIVATE larkspur_dishonest larkspur_node_app)
