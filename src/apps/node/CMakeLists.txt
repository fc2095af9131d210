pkg_check_modules(node_app_libraries REQUIRED IMPORTED_TARGET miniupnpc tomlplusplus)
find_library(natpmp_library natpmp REQUIRED)
larkspur_add_module(node_app
  PUBLIC larkspur_cli larkspur_http larkspur_node larkspur_storage larkspur_transport
  PRIVATE PkgConfig::node_app_libraries ${natpmp_library}
  TEST PkgConfig::node_app_libraries)
target_compile_definitions(larkspur_node_app PRIVATE LARKSPUR_VERSION="${PROJECT_VERSION}")
larkspur_add_program(larkspur-node node_app)

# The program embeds the dashboard, so that it needs no installed files.
foreach(extension html css js)
  file(READ dashboard/dashboard.${extension} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/dashboard.${extension})
endforeach()
configure_file(dashboard/assets.cpp.in dashboard_assets.cpp @ONLY)
target_sources(larkspur_node_app PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/dashboard_assets.cpp)
