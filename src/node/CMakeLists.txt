larkspur_add_module(node PUBLIC larkspur_replication larkspur_routing PRIVATE larkspur_pricing
                    TEST larkspur_sim_cluster)
