larkspur_add_module(rpc PUBLIC larkspur_protocol PRIVATE nlohmann_json::nlohmann_json)
