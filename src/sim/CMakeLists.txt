larkspur_add_module(sim PUBLIC larkspur_protocol PRIVATE Threads::Threads)
