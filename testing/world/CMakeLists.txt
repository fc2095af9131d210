larkspur_add_module(world PUBLIC larkspur_rpc PRIVATE Threads::Threads)
