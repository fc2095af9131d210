#pragma once

#include <string_view>

// The files of assets/.
namespace larkspur::gateway {

extern const std::string_view kStyleSheet;
extern const std::string_view kPlayerScript;

}  // namespace larkspur::gateway
