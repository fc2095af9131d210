if(NOT BUILD_TESTING)
  return()
endif()

larkspur_add_module(dishonest PUBLIC larkspur_protocol TEST larkspur_sim_cluster)
