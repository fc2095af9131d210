#pragma once

#include "http/message.hpp"
#include "http/syntax.hpp"

// The preconditions and ranges of RFC 9110.
namespace larkspur::http {

// Returns 412, 304 or 200, in the order of section 13.2.2.
unsigned evaluate_preconditions(const Request& request, const std::string& entity_tag,
                                std::optional<int64_t> modification_time_s);

// Returns nullopt if all `size` bytes are to be sent. `date` is that of Last-Modified.
std::optional<ByteRange> select_range(const Request& request, uint64_t size,
                                      const std::string& entity_tag,
                                      const std::optional<std::string>& date);
void set_partial_content(Response& response, ByteRange range, uint64_t size);

}  // namespace larkspur::http
