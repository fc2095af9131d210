# Precompiles the libraries' headers that nearly every file includes.
#
# target_precompile_headers is not used: its result contains the path of the build directory, so no
# two checkouts would share the compiler cache. tools/run_clang_tidy.py removes the header from
# each command, so a missing include still fails there.
option(LARKSPUR_PRECOMPILE_HEADERS "Needs Clang, and the Ninja generator" OFF)
set(source_headers
    algorithm array chrono coroutine deque expected filesystem functional list map memory optional
    ranges set span string string_view unordered_map variant vector
    absl/functional/any_invocable.h fmt/format.h google/protobuf/extension_set.h
    google/protobuf/generated_message_util.h google/protobuf/io/coded_stream.h nlohmann/json.hpp
    spdlog/spdlog.h)
set(test_headers ${source_headers} gmock/gmock.h)
set(test_flags -DGTEST_HAS_PTHREAD=1)

foreach(kind source test)
  string(TOUPPER "${CMAKE_BUILD_TYPE}" build_type)
  separate_arguments(flags UNIX_COMMAND "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_${build_type}}")
  list(TRANSFORM ${kind}_headers PREPEND --include= OUTPUT_VARIABLE includes)
  add_custom_command(
    OUTPUT ${kind}.pch
    COMMAND ${CMAKE_CXX_COMPILER} ${flags} ${CMAKE_CXX23_STANDARD_COMPILE_OPTION}
            ${${kind}_flags} ${includes}
            "-D$<JOIN:$<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>,;-D>"
            -fpch-instantiate-templates -Xclang -fno-pch-timestamp
            -MD -MF ${kind}.pch.d -x c++-header /dev/null -o ${kind}.pch
    DEPFILE ${kind}.pch.d
    COMMAND_EXPAND_LISTS VERBATIM)
  add_custom_target(${kind}_precompiled_header DEPENDS ${kind}.pch)
endforeach()

# Compiles <files> of <target> with the precompiled header of <kind>, which is source or test.
#
#   larkspur_use_precompiled_header(<target> <kind> files...)
function(larkspur_use_precompiled_header target kind)
  if(LARKSPUR_PRECOMPILE_HEADERS AND NOT CMAKE_CROSSCOMPILING)
    add_dependencies(${target} ${kind}_precompiled_header)
    set_source_files_properties(${ARGN} PROPERTIES
      COMPILE_OPTIONS "-include-pch;${kind}.pch" OBJECT_DEPENDS ${PROJECT_BINARY_DIR}/${kind}.pch)
  endif()
endfunction()
