find_package(absl REQUIRED GLOBAL)
larkspur_add_module(routing PUBLIC larkspur_protocol absl::btree)
