larkspur_add_module(client PUBLIC larkspur_protocol PRIVATE larkspur_pricing larkspur_routing
                    TEST larkspur_pricing larkspur_sim_cluster)
