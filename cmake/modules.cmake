# Defines the test program <name>, unless there are no SOURCES. It does not add it to ctest.
#
#   larkspur_add_test_program(<name> [SOURCES files...] [LIBRARIES libraries...])
function(larkspur_add_test_program name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  if(BUILD_TESTING AND argument_SOURCES)
    add_executable(${name} ${argument_SOURCES})
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
    target_link_libraries(${name} PRIVATE ${argument_LIBRARIES} larkspur_test_support GTest::gmock_main)
    larkspur_use_precompiled_header(${name} test ${argument_SOURCES})
  endif()
endfunction()

# Defines the library larkspur_<name> from the sources of the current directory, the test program
# <name>_test from its *_test.cpp files, and <name>_campaign, which is too long for ctest, from its
# *_campaign.cpp files.
#
#   larkspur_add_module(<name> [PUBLIC libraries...] [PRIVATE libraries...] [TEST libraries...])
#
# A module exports an include directory that holds only links to its own headers, so a file that
# includes a header of an undeclared dependency fails to compile. A header is included by its path
# in the repository, without "src/".
function(larkspur_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "PUBLIC;PRIVATE;TEST")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
  file(GLOB campaign_sources CONFIGURE_DEPENDS *_campaign.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|_campaign|/main)\\.cpp$")

  set(include_directory ${PROJECT_BINARY_DIR}/include/${name})
  file(RELATIVE_PATH prefix ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^src/" "" prefix ${prefix})
  set(link_directory ${include_directory}/${prefix})
  file(MAKE_DIRECTORY ${link_directory})
  file(GLOB headers CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.hpp)
  # Valid links stay in place, because clang-tidy may read them during a reconfiguration.
  file(GLOB links RELATIVE ${link_directory} ${link_directory}/*.hpp)
  foreach(header IN LISTS headers links)
    if(NOT header IN_LIST headers)
      file(REMOVE ${link_directory}/${header})
    elseif(NOT header IN_LIST links)
      file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${header} ${link_directory}/${header} SYMBOLIC)
    endif()
  endforeach()

  add_library(larkspur_${name} STATIC ${sources})
  larkspur_use_precompiled_header(larkspur_${name} source ${sources})
  target_include_directories(larkspur_${name} PUBLIC ${include_directory})
  target_link_libraries(larkspur_${name} PUBLIC ${argument_PUBLIC} PRIVATE ${argument_PRIVATE})

  set(test_libraries larkspur_${name} ${argument_TEST})
  larkspur_add_test_program(${name}_test SOURCES ${test_sources} LIBRARIES ${test_libraries})
  larkspur_add_test_program(${name}_campaign SOURCES ${campaign_sources} LIBRARIES ${test_libraries})
  if(TARGET ${name}_test)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_PREFIX ${name}. PROPERTIES TIMEOUT 600)
  endif()
endfunction()

# Adds <directory>/assets.cpp.in to module <name>, with each @STEM_EXTENSION@ replaced by the content
# of that file, so that the program needs no installed files.
#
#   larkspur_embed_assets(<name> <directory> files...)
function(larkspur_embed_assets name directory)
  foreach(asset IN LISTS ARGN)
    string(MAKE_C_IDENTIFIER ${asset} variable)
    file(READ ${directory}/${asset} ${variable})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${directory}/${asset})
  endforeach()
  configure_file(${directory}/assets.cpp.in assets.cpp @ONLY)
  target_sources(larkspur_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cpp)
endfunction()

# Defines the installed program <program> from main.cpp of the current directory and module <name>.
function(larkspur_add_program program name)
  add_executable(${program} main.cpp)
  target_link_libraries(${program} PRIVATE larkspur_${name})
  install(TARGETS ${program} COMPONENT ${program})
  set_property(GLOBAL APPEND PROPERTY LARKSPUR_PROGRAMS ${program})
endfunction()

include(GoogleTest)
