larkspur_add_module(chunk_transfer PUBLIC larkspur_rpc PRIVATE larkspur_dht larkspur_block_transfer
                    TEST larkspur_cluster)
