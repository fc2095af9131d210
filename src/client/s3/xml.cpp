#include "client/s3/xml.hpp"

#include "common/core/utf8.hpp"

namespace larkspur::s3 {
namespace {

// pugixml ends a text at a NUL, which would turn one key into another.
bool has_null_character(std::string_view text) {
  for (size_t index = text.find("&#"); index != text.npos; index = text.find("&#", index + 1)) {
    const size_t end_index = text.find_first_not_of("x0", index + 2);
    if (end_index != text.npos && text[end_index] == ';') return true;
  }
  return text.contains('\0');
}

}  // namespace

std::string format_parent(std::string_view name, std::string_view children) {
  return fmt::format("<{0}>{1}</{0}>", name, children);
}

std::string format_root(std::string_view name, std::string_view children) {
  return fmt::format(R"(<{0} xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{1}</{0}>)", name,
                     children);
}

std::string format_element(const char* name, const std::string& text) {
  // pugixml does not escape a carriage return, which a parser then reads as a line feed.
  std::string escaped;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    const bool is_plain = code >= ' ' && !std::string_view("&<>").contains(character);
    escaped += is_plain ? std::string(1, character) : fmt::format("&#{};", code);
  }
  return format_parent(name, escaped);
}

std::string format_element(const char* name, uint64_t number) {
  return format_parent(name, std::to_string(number));
}

std::string format_flag(const char* name, bool value) {
  return format_parent(name, value ? "true" : "false");
}

std::string format_failure(const Failure& failure) {
  return format_parent("Code", failure.code.name) +
         format_element("Message", escape_text(failure.message));
}

Outcome<pugi::xml_document> parse_document(std::string_view text, std::string_view root_name) {
  pugi::xml_document document;
  if (has_null_character(text) ||
      !document.load_buffer(text.data(), text.size(),
                            pugi::parse_default | pugi::parse_ws_pcdata_single) ||
      document.document_element().name() != root_name) {
    return make_failure(kMalformedXml, "the body is not an XML document with the root {}",
                        root_name);
  }
  // A comment or CDATA section splits a text, of which callers would see only the first part.
  const auto is_split_text = [](pugi::xml_node node) {
    return node.type() != pugi::node_element && !node.next_sibling().empty();
  };
  if (!document.find_node(is_split_text).empty())
    return make_failure(kMalformedXml, "an element of {} has mixed content", root_name);
  return document;
}

}  // namespace larkspur::s3
