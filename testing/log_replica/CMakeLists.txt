# Not installed.
add_executable(larkspur-log-replica main.cpp)
target_link_libraries(larkspur-log-replica PRIVATE larkspur_cli larkspur_ledger_log
                                                   larkspur_transport)
