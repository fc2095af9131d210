#include "common/core/json.hpp"

#include "common/core/bytes.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Json format_error(const Error& error) {
  return {{"code", get_error_name(error.code)}, {"message", error.message}};
}

void set_name_member(Json& object, const std::string& key, std::string_view bytes) {
  object[key] = bytes;
  if (!is_utf8(bytes)) object[key + "_hex"] = encode_hex(bytes);
}

}  // namespace larkspur
