larkspur_add_module(replication PUBLIC larkspur_routing PRIVATE spdlog::spdlog TEST larkspur_sim)
