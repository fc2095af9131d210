#pragma once

#include <optional>
#include <string>

#include "client/archive/manifest.hpp"
#include "common/http/server.hpp"

// What all responses of the gateway share.
namespace larkspur::gateway {

// Returns a relative reference to the gateway's root, which also holds behind a proxy that strips a
// path prefix. It ends with a slash.
std::string format_root_url(std::string_view request_path);

http::Response make_response(unsigned status, std::string_view media_type);
http::Response make_page_response(unsigned status);
// `disposition` is "inline" or "attachment".
http::Header make_disposition_header(std::string_view disposition, std::string_view file_name);

// Both send a browser a page with advice and a way back, which is `parent_url` unless that is
// empty. Other clients get the message as one line of text.
Task<Result<>> send_status(http::Connection& connection, unsigned status,
                           const std::string& message, std::optional<http::Header> header = {});
Task<Result<>> send_error(http::Connection& connection, const Error& error,
                          std::string_view parent_url = "");

// The validators of a file. The time is in Unix seconds, and absent if it is after `now`.
// Returns 16 bytes, which stay equal when the entry's directory changes.
std::string compute_content_digest(const Entry& entry);
std::string compute_entity_tag(const Entry& file);
std::optional<int64_t> get_modification_time(const Entry& file, UnixTime now);

}  // namespace larkspur::gateway
