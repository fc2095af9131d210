#pragma once

#include <string>
#include <string_view>

#include "common/core/result.hpp"

namespace larkspur::http {

// Blocks. Returns the body at `url`, which is "http://HOST:PORT/PATH", or kUnavailable unless the
// server answers with status 200 within `timeout`.
Result<std::string> fetch_url(std::string_view url, Duration timeout);

}  // namespace larkspur::http
