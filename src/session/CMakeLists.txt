larkspur_add_module(session PUBLIC larkspur_client larkspur_home larkspur_transport
                    PRIVATE larkspur_http)
