# What `cmake --install` adds to the programs, and one Debian package per program.
find_program(python python3 PATHS /usr/bin NO_DEFAULT_PATH REQUIRED)
get_property(programs GLOBAL PROPERTY LARKSPUR_PROGRAMS)
file(GLOB generator_sources CONFIGURE_DEPENDS manuals/*.py)

# Everything that is installed, without the tests and benchmarks.
add_custom_target(programs)

foreach(program IN LISTS programs)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${program})
  add_custom_command(
    OUTPUT ${directory}/man/man1/${program}.1.gz
    COMMAND ${python} -B -m manuals $<TARGET_FILE:${program}> ${directory}
            ${CMAKE_CROSSCOMPILING_EMULATOR}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    DEPENDS ${program} ${generator_sources}
    COMMENT "Generating the man page and shell completion of ${program}")
  add_custom_target(${program}-manuals ALL DEPENDS ${directory}/man/man1/${program}.1.gz)
  add_dependencies(programs ${program}-manuals)
  install(DIRECTORY ${directory}/ TYPE DATA COMPONENT ${program})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/
          DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${program} COMPONENT ${program})
endforeach()

add_custom_command(
  OUTPUT node.toml
  COMMAND larkspur-node config --config /dev/null > node.toml
  DEPENDS larkspur-node)
add_custom_target(node-configuration ALL DEPENDS node.toml)
add_dependencies(programs node-configuration)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/node.toml
        DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/larkspur-node/examples COMPONENT larkspur-node)
# The service of the first disk, and the template for further ones.
set(units larkspur-node.service larkspur-node@.service)
set(config_names node node-%i)
foreach(unit config_name IN ZIP_LISTS units config_names)
  configure_file(node/larkspur-node.service.in ${unit} @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit} DESTINATION lib/systemd/system
          COMPONENT larkspur-node)
endforeach()
install(FILES ${PROJECT_SOURCE_DIR}/deploy/gateway.nginx.conf
              ${PROJECT_SOURCE_DIR}/deploy/larkspur-gateway.service
        DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/larkspur/examples COMPONENT larkspur)
install(PROGRAMS node/larkspur-node-setup TYPE SBIN COMPONENT larkspur-node)

add_subdirectory(portable EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Larkspur collective")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Peer-to-peer storage for raw footage")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
foreach(program IN LISTS programs)
  string(TOUPPER ${program} component)
  set(CPACK_DEBIAN_${component}_PACKAGE_NAME ${program})
endforeach()
set(CPACK_DEBIAN_LARKSPUR_DESCRIPTION "The filmmaker's client: saves, verifies and fetches footage.")
set(CPACK_DEBIAN_LARKSPUR-LEDGER_DESCRIPTION "The collective's ledger: accounts, payments and audits.")
set(CPACK_DEBIAN_LARKSPUR-NODE_DESCRIPTION "The volunteer's node: stores footage and earns for it.")
set(CPACK_DEBIAN_LARKSPUR-NODE_PACKAGE_DEPENDS systemd)
set(CPACK_DEBIAN_LARKSPUR_PACKAGE_RECOMMENDS fuse3)
include(debian/scripts.cmake)
larkspur_add_maintainer_scripts(larkspur "")
larkspur_add_maintainer_scripts(larkspur-ledger ledger)
larkspur_add_maintainer_scripts(larkspur-node node)
include(ledger/install.cmake)
include(CPack)
