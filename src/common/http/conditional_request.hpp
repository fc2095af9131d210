#pragma once

#include <functional>

#include "common/http/message.hpp"
#include "common/http/syntax.hpp"

// The preconditions and ranges of RFC 9110.
namespace larkspur::http {

// Returns 412, 304 or 200, in the order of section 13.2.2.
unsigned evaluate_preconditions(const Request& request, const std::string& entity_tag,
                                std::optional<int64_t> modification_time_s);

// The same for a resource at a mutable path, whose own time does not tell when it has changed.
unsigned evaluate_preconditions(const Request& request, const std::string& entity_tag,
                                const std::function<bool(int64_t time_s)>& has_changed_since);

// Returns nullopt if all `size` bytes are to be sent. `date` is that of Last-Modified.
std::optional<ByteRange> select_range(const Request& request, uint64_t size,
                                      const std::string& entity_tag,
                                      const std::optional<std::string>& date);
void set_partial_content(Response& response, ByteRange range, uint64_t size);

}  // namespace larkspur::http
