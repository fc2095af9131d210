#pragma once

#include <pugixml.hpp>

#include "client/s3/failure.hpp"

namespace larkspur::s3 {

inline constexpr std::string_view kXmlDeclaration = R"(<?xml version="1.0" encoding="UTF-8"?>)";

// Returns the element `name` around `children`, which are XML.
std::string format_parent(std::string_view name, std::string_view children);
// The same in the namespace of S3.
std::string format_root(std::string_view name, std::string_view children);
std::string format_element(const char* name, const std::string& text);
std::string format_element(const char* name, uint64_t number);
std::string format_flag(const char* name, bool value);
// Returns the children Code and Message.
std::string format_failure(const Failure& failure);

// Fails unless the root element is `root_name`.
Outcome<pugi::xml_document> parse_document(std::string_view text, std::string_view root_name);

}  // namespace larkspur::s3
