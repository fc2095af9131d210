larkspur_add_module(node PUBLIC larkspur_replication PRIVATE larkspur_retention TEST larkspur_cluster)
set_property(SOURCE inspection_service.cpp PROPERTY
             COMPILE_DEFINITIONS LARKSPUR_VERSION="${PROJECT_VERSION}")
