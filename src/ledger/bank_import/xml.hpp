#pragma once

#include <pugixml.hpp>
#include <string>

#include "common/core/result.hpp"

namespace larkspur::bank_import {

// Fails with kCorruptData if `text` has so many tags that its tree would exhaust the memory.
Result<> check_tag_count(std::string_view text);

// Parses UTF-8, and removes the namespace prefixes of elements. It expands no entity that the
// document defines. Fails with kCorruptData.
Result<pugi::xml_document> parse_xml(std::string_view text);

// Returns the trimmed text of the first element at `path` below `node`, or an empty string.
std::string get_text(pugi::xml_node node, const char* path);

}  // namespace larkspur::bank_import
