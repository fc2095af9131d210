larkspur_add_module(replication PUBLIC larkspur_membership larkspur_placement
                    TEST larkspur_cluster)
