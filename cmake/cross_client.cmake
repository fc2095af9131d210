# Settings of a build for Windows or macOS, which has only the client. The target client_archive
# packs it with its guides and a launcher.
set(launcher Open-Larkspur.command)
if(WIN32)
  set(launcher Open-Larkspur.cmd)
  # The transport waits for readiness, which Asio's completion ports emulate with a further thread.
  add_compile_definitions(
    BOOST_ASIO_DISABLE_IOCP NOGDI NOMINMAX UTF8PROC_STATIC WIN32_LEAN_AND_MEAN
    _POSIX_THREAD_SAFE_FUNCTIONS=200112L)
endif()
# Older zig enables a function std::unexpected, which conflicts with the class of C++23.
add_compile_options(-U_LIBCPP_ENABLE_CXX17_REMOVED_UNEXPECTED_FUNCTIONS)

cmake_path(GET PROJECT_BINARY_DIR FILENAME system)
set(name larkspur-${PROJECT_VERSION}-${system}-${CMAKE_SYSTEM_PROCESSOR})
add_custom_target(client_archive
  COMMAND ${CMAKE_COMMAND} -E make_directory ${name}
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:larkspur> ${PROJECT_SOURCE_DIR}/docs/guide/filmmaker.md
          ${PROJECT_SOURCE_DIR}/docs/guide/computers-and-drives.md ${PROJECT_SOURCE_DIR}/docs/guide/queue.md
          ${PROJECT_SOURCE_DIR}/packaging/client/${launcher} ${name}
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_PREFIX_PATH}/licenses ${name}/licenses
  COMMAND ${CMAKE_COMMAND} -E tar cf ${name}.zip --format=zip ${name}
  DEPENDS larkspur)
