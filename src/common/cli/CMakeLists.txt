find_package(CLI11 REQUIRED)
larkspur_add_module(cli PUBLIC larkspur_core CLI11::CLI11 PRIVATE OpenSSL::Crypto)
target_compile_definitions(larkspur_cli PRIVATE LARKSPUR_VERSION="${PROJECT_VERSION}")
