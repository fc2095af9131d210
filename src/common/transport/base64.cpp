#include "common/transport/base64.hpp"

#include <openssl/evp.h>

#include "common/core/bytes.hpp"

namespace larkspur {

std::string encode_base64(std::string_view bytes) {
  // OpenSSL appends a terminator.
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              get_unsigned_data(bytes), static_cast<int>(bytes.size())));
  return text;
}

}  // namespace larkspur
