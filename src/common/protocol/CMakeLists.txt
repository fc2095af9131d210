larkspur_add_module(protocol PUBLIC larkspur_core larkspur_wire PRIVATE nlohmann_json::nlohmann_json)

file(GLOB schemas CONFIGURE_DEPENDS wire/*.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  list(APPEND generated_files ${generated_directory}/wire/${stem}.pb.cc
                              ${generated_directory}/wire/${stem}.pb.h)
endforeach()
file(MAKE_DIRECTORY ${generated_directory})
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --proto_path=${CMAKE_CURRENT_SOURCE_DIR}
          --cpp_out=lite:${generated_directory} ${schemas}
  DEPENDS ${schemas})
add_library(larkspur_wire STATIC ${generated_files})
target_include_directories(larkspur_wire SYSTEM PUBLIC ${generated_directory})
target_link_libraries(larkspur_wire PUBLIC protobuf::libprotobuf-lite)
target_compile_options(larkspur_wire PRIVATE -w)
