install(FILES ledger/larkspur-ledger.service DESTINATION lib/systemd/system COMPONENT larkspur-ledger)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy/ USE_SOURCE_PERMISSIONS
        DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/larkspur-ledger/examples COMPONENT larkspur-ledger)
set(CPACK_DEBIAN_LARKSPUR-LEDGER_PACKAGE_DEPENDS passwd)
