larkspur_add_module(ledger
  PUBLIC larkspur_rpc
  PRIVATE larkspur_accounting larkspur_dht nlohmann_json::nlohmann_json
  TEST larkspur_accounting larkspur_dishonest larkspur_dht larkspur_cluster)
set_property(SOURCE node_alert.cpp PROPERTY
             COMPILE_DEFINITIONS LARKSPUR_VERSION="${PROJECT_VERSION}")
