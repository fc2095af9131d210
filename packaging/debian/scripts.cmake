# Gives the package of <program> its maintainer scripts. With <directory>, they manage its services
# and run <directory>/configure.sh.
function(larkspur_add_maintainer_scripts program directory)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${program}-scripts)
  set(permissions FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE
                                   WORLD_READ WORLD_EXECUTE)
  # A container has no modprobe, and a kernel may lack the module.
  set(configure_commands "modprobe tcp_bbr 2>/dev/null || true\n")
  if(directory)
    file(READ ${directory}/configure.sh commands)
    string(APPEND configure_commands "${commands}")
    set(instance_pattern "${program}@*.service")
    set(units "${program}.service '${instance_pattern}'")
    set(scripts postinst prerm postrm)
    foreach(script IN LISTS scripts)
      configure_file(debian/${script}.in ${output}/${script} @ONLY ${permissions})
    endforeach()
  else()
    set(scripts postinst)
    file(GENERATE OUTPUT ${output}/postinst CONTENT "#!/bin/sh\n${configure_commands}" ${permissions})
  endif()
  list(TRANSFORM scripts PREPEND ${output}/)
  string(TOUPPER ${program} component)
  set(CPACK_DEBIAN_${component}_PACKAGE_CONTROL_EXTRA ${scripts} PARENT_SCOPE)
  install(FILES debian/modules.conf DESTINATION lib/modules-load.d RENAME ${program}.conf
          COMPONENT ${program})
endfunction()
