#pragma once

#include <string>
#include <string_view>

namespace larkspur {

std::string encode_base64(std::string_view bytes);

}  // namespace larkspur
