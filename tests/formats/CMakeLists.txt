larkspur_add_test_program(vectors_test SOURCES vectors_test.cpp samples_test.cpp
                          LIBRARIES larkspur_placement larkspur_source_upload nlohmann_json::nlohmann_json)
add_test(NAME formats.vectors COMMAND vectors_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
larkspur_add_test_program(create_samples SOURCES create_samples.cpp
                          LIBRARIES larkspur_placement larkspur_source_upload nlohmann_json::nlohmann_json)
