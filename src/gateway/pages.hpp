#pragma once

#include <string>
#include <vector>

#include "archive/manifest.hpp"

// The gateway's HTML. It has no scripts and loads nothing else.
namespace larkspur::gateway {

std::string render_home_page();
std::string render_error_page(const std::string& title, const std::string& message);

// A listing is its start, one row per entry, and its end. `path` has the names from the link's
// root to `directory`.
std::string render_listing_start(const std::vector<std::string>& path, const Entry& directory);
std::string render_listing_row(const Entry& entry);
std::string render_listing_end();

}  // namespace larkspur::gateway
