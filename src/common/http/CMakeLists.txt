find_package(Boost 1.81 REQUIRED)
larkspur_add_module(http PUBLIC larkspur_transport PRIVATE Boost::headers)
