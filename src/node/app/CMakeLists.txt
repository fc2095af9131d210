pkg_check_modules(node_app_libraries REQUIRED IMPORTED_TARGET miniupnpc tomlplusplus)
find_library(natpmp_library natpmp REQUIRED)
larkspur_add_module(node_app
  PUBLIC larkspur_cli larkspur_http larkspur_node larkspur_storage larkspur_transport
  PRIVATE PkgConfig::node_app_libraries ${natpmp_library}
  TEST PkgConfig::node_app_libraries)
target_compile_definitions(larkspur_node_app PRIVATE LARKSPUR_VERSION="${PROJECT_VERSION}")
larkspur_add_program(larkspur-node node_app)
larkspur_embed_assets(node_app dashboard dashboard.css dashboard.html dashboard.js)
