find_package(Boost 1.81 REQUIRED)
larkspur_add_module(transport PUBLIC larkspur_rpc PRIVATE Boost::headers OpenSSL::SSL Threads::Threads)

# An experiment for Linux and IPv4, which raises the goodput without BBR in the kernel and costs CPU
# time. It is for measurements only; see journal/decisions/quic.md.
option(LARKSPUR_QUIC "Send payloads over QUIC with BBR" OFF)
if(LARKSPUR_QUIC)
  pkg_check_modules(ngtcp2 REQUIRED IMPORTED_TARGET GLOBAL libngtcp2>=1.11)
  target_sources(larkspur_transport PRIVATE quic/quic_channel.cpp quic/quic_keys.cpp quic/quic_socket.cpp)
  target_link_libraries(larkspur_transport PRIVATE PkgConfig::ngtcp2)
  set_source_files_properties(tls_transport.cpp PROPERTIES COMPILE_DEFINITIONS LARKSPUR_QUIC)
endif()
