find_package(Boost 1.81 REQUIRED)
larkspur_add_module(transport PUBLIC larkspur_rpc PRIVATE Boost::headers OpenSSL::SSL Threads::Threads)
