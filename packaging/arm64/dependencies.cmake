# Runs in cpack, whose own call of dpkg-shlibdeps would consult this machine's packages.
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS OFF)
cmake_path(GET CPACK_OUTPUT_CONFIG_FILE PARENT_PATH build_directory)
file(WRITE ${build_directory}/debian/control "")
foreach(program IN LISTS CPACK_COMPONENTS_ALL)
  execute_process(
    COMMAND env DEB_HOST_ARCH=arm64 dpkg-shlibdeps -O --warnings=0 -L${CPACK_LARKSPUR_SYSROOT}/shlibs
            -l${CPACK_LARKSPUR_SYSROOT}/lib/aarch64-linux-gnu
            -l${CPACK_LARKSPUR_SYSROOT}/usr/lib/aarch64-linux-gnu bin/${program}
    WORKING_DIRECTORY ${build_directory}
    OUTPUT_VARIABLE libraries OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  string(REPLACE "shlibs:Depends=" "" libraries "${libraries}")
  string(TOUPPER CPACK_DEBIAN_${program}_PACKAGE_DEPENDS variable)
  string(JOIN ", " ${variable} ${${variable}} "${libraries}")
endforeach()
