#pragma once

#include <set>
#include <string>

#include "common/core/result.hpp"

namespace larkspur::gateway {

struct PropertyName {
  std::string xml_namespace;
  std::string local_name;
  auto operator<=>(const PropertyName&) const = default;
};

// The body of a PROPFIND request (RFC 4918, section 9.1).
struct PropertyRequest {
  enum class Kind { kAllValues, kAllNames, kListedValues };

  // An empty `body` asks for all values.
  static Result<PropertyRequest> from_xml(std::string_view body);

  Kind kind = Kind::kAllValues;
  // Each of these needs a status in the response.
  std::set<PropertyName> listed_names;
};

}  // namespace larkspur::gateway
