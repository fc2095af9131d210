add_executable(ledger-benchmark main.cpp database_benchmarks.cpp network_benchmarks.cpp)
target_link_libraries(ledger-benchmark PRIVATE larkspur_books larkspur_ledger larkspur_ledger_app
                                               larkspur_transport)
