# Defines the library larkspur_<name> from the sources of the current directory, and the test
# program <name>_test from its *_test.cpp files.
#
#   larkspur_add_module(<name> [PUBLIC libraries...] [PRIVATE libraries...] [TEST libraries...])
#
# A module exports an include directory that holds only a link to its own sources, so a file that
# includes a header of an undeclared dependency fails to compile.
function(larkspur_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "PUBLIC;PRIVATE;TEST")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

  set(include_directory ${PROJECT_BINARY_DIR}/include/${name})
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${name} SYMBOLIC)

  add_library(larkspur_${name} STATIC ${sources})
  target_include_directories(larkspur_${name} PUBLIC ${include_directory})
  target_link_libraries(larkspur_${name} PUBLIC ${argument_PUBLIC} PRIVATE ${argument_PRIVATE})

  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
    target_link_libraries(${name}_test PRIVATE larkspur_${name} ${argument_TEST} GTest::gmock_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_PREFIX ${name}. PROPERTIES TIMEOUT 600)
  endif()
endfunction()

# Defines the installed program <program> from main.cpp of the current directory and module <name>.
function(larkspur_add_program program name)
  add_executable(${program} main.cpp)
  target_link_libraries(${program} PRIVATE larkspur_${name})
  install(TARGETS ${program} COMPONENT ${program})
  set_property(GLOBAL APPEND PROPERTY LARKSPUR_PROGRAMS ${program})
endfunction()

include(GoogleTest)
