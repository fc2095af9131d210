#include "client/gateway/property_request.hpp"

#include <pugixml.hpp>

#include "common/core/bytes.hpp"

namespace larkspur::gateway {
namespace {

// The response repeats the names, each with its namespace, for every entry of a directory.
constexpr size_t kMaxTotalNameSize = 16 * kKiB;

// pugixml does not resolve prefixes.
PropertyName resolve_name(pugi::xml_node element) {
  const std::string name = element.name();
  const size_t colon = name.find(':');
  const std::string declaration = colon == name.npos ? "xmlns" : "xmlns:" + name.substr(0, colon);
  while (!element.empty() && element.attribute(declaration.c_str()).empty())
    element = element.parent();
  return {element.attribute(declaration.c_str()).value(), name.substr(colon + 1)};
}

pugi::xml_node find_dav_child(pugi::xml_node parent, const std::string& local_name) {
  return parent.find_child([&](pugi::xml_node child) {
    return resolve_name(child) == PropertyName{"DAV:", local_name};
  });
}

}  // namespace

Result<PropertyRequest> PropertyRequest::from_xml(std::string_view body) {
  PropertyRequest request;
  if (trim_text(body).empty()) return request;
  pugi::xml_document document;
  if (const auto result = document.load_buffer(body.data(), body.size()); !result) {
    return make_error(ErrorCode::kInvalidArgument, "the body is not XML: {}", result.description());
  }
  const pugi::xml_node root = find_dav_child(document, "propfind");
  pugi::xml_node list = find_dav_child(root, "prop");
  if (!list.empty()) {
    request.kind = Kind::kListedValues;
  } else if (!find_dav_child(root, "propname").empty()) {
    request.kind = Kind::kAllNames;
  } else if (!find_dav_child(root, "allprop").empty()) {
    list = find_dav_child(root, "include");
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body has no DAV:propfind with prop, propname or allprop");
  }
  size_t total_size = 0;
  for (const pugi::xml_node child : list) {
    if (child.type() != pugi::node_element) continue;
    const PropertyName& name = *request.listed_names.insert(resolve_name(child)).first;
    total_size += name.xml_namespace.size() + name.local_name.size();
    if (total_size > kMaxTotalNameSize) {
      return make_error(ErrorCode::kInvalidArgument, "the property names exceed {} bytes",
                        kMaxTotalNameSize);
    }
  }
  return request;
}

}  // namespace larkspur::gateway
