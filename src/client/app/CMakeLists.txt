larkspur_add_module(client_app
  PUBLIC larkspur_cache larkspur_cli larkspur_daemon larkspur_s3)
larkspur_add_program(larkspur client_app)

if(LINUX)
  target_sources(larkspur_client_app PRIVATE linux/linux_commands.cpp linux/mount_command.cpp)
  target_link_libraries(larkspur_client_app PRIVATE larkspur_devnet larkspur_mount)
else()
  target_sources(larkspur_client_app
    PRIVATE other_systems/linux_commands.cpp other_systems/mount_command.cpp)
endif()
if(WIN32)
  # zig compiles a resource script as it links.
  target_link_options(larkspur PRIVATE ${PROJECT_SOURCE_DIR}/src/common/platform/windows/larkspur.rc)
endif()
