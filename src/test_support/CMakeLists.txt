if(BUILD_TESTING)
  larkspur_add_module(test_support PUBLIC larkspur_core)
endif()
