larkspur_add_module(node PUBLIC larkspur_ledger_log larkspur_replication
                    PRIVATE larkspur_retention larkspur_block_transfer
                    TEST larkspur_cluster larkspur_block_transfer)
set_property(SOURCE inspection_service.cpp PROPERTY
             COMPILE_DEFINITIONS LARKSPUR_VERSION="${PROJECT_VERSION}")
