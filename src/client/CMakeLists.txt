larkspur_add_module(client PUBLIC larkspur_rpc PRIVATE larkspur_dht larkspur_transfer
                    TEST larkspur_cluster)
