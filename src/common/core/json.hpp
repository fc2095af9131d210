#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "common/core/result.hpp"

// The JSON that programs print or serve.
namespace larkspur {

using Json = nlohmann::ordered_json;

// Returns `value` on one line. Invalid UTF-8, as in some file names, becomes U+FFFD.
std::string format_json(const Json& value);

// Returns the object with the members "code" and "message".
Json format_error(const Error& error);

// Sets `key` of `object`. If `bytes` is not UTF-8, also sets "<key>_hex" to the exact bytes.
void set_name_member(Json& object, const std::string& key, std::string_view bytes);

}  // namespace larkspur
