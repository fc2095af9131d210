#include <nss.h>
#include <openssl/crypto.h>

#include <initializer_list>

namespace {

// A static program crashes in a module of the host that was built for another C library. The host's
// nsswitch.conf and openssl.cnf can name such modules, so neither applies.
[[gnu::constructor]] void disable_host_modules() {
  __nss_configure_lookup("hosts", "files dns");
  for (const char* database : {"passwd", "group", "services", "protocols"})
    __nss_configure_lookup(database, "files");
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
}

}  // namespace
