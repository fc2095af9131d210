larkspur_add_module(client PUBLIC larkspur_rpc PRIVATE larkspur_dht
                    TEST larkspur_cluster)
