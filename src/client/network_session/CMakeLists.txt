larkspur_add_module(network_session PUBLIC larkspur_chunk_transfer larkspur_home larkspur_transport
                    PRIVATE larkspur_http)
