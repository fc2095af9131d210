# The target `portable` links the programs' objects once more, statically, into portable/bin.
set(prefix ${PROJECT_BINARY_DIR}/portable)
add_library(portable_startup OBJECT startup.cpp)
add_custom_target(portable)
foreach(program IN LISTS programs)
  get_target_property(source_directory ${program} SOURCE_DIR)
  get_target_property(libraries ${program} LINK_LIBRARIES)
  add_executable(${program}-portable ${source_directory}/main.cpp)
  target_link_libraries(${program}-portable PRIVATE portable_startup ${libraries})
  target_link_options(${program}-portable PRIVATE -L${prefix}/lib)
  set_target_properties(${program}-portable PROPERTIES
    OUTPUT_NAME ${program} RUNTIME_OUTPUT_DIRECTORY ${prefix}/bin
    EXPORT_COMPILE_COMMANDS OFF SKIP_BUILD_RPATH ON
    CXX_LINKER_LAUNCHER ${CMAKE_CURRENT_SOURCE_DIR}/link_statically.sh)
  add_dependencies(portable ${program}-portable)
endforeach()
