if(LINUX)
  find_package(Boost 1.81 REQUIRED)
  pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
  larkspur_add_module(mount
    PUBLIC larkspur_playback larkspur_transport PRIVATE Boost::headers PkgConfig::fuse)
  target_compile_definitions(larkspur_mount PRIVATE FUSE_USE_VERSION=35)
endif()
