larkspur_add_test_program(vectors_test SOURCES vectors_test.cpp
                          LIBRARIES larkspur_archive larkspur_protocol nlohmann_json::nlohmann_json)
add_test(NAME formats.vectors COMMAND vectors_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
