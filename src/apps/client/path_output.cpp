#include "apps/client/path_output.hpp"

#include "core/bytes.hpp"

namespace larkspur::client_app {

void set_name_member(Json& object, const std::string& key, std::string_view bytes) {
  object[key] = bytes;
  if (!is_utf8(bytes)) object[key + "_hex"] = encode_hex(bytes);
}

void add_failures(CommandOutput& output, const std::string& noun, const FailureList& failures) {
  Json items = Json::array();
  for (const auto& [relative_path, error] : failures.listed) {
    const std::string path = relative_path.empty() ? "." : relative_path;
    Json item;
    set_name_member(item, "path", path);
    item.update(format_error(error));
    items.push_back(std::move(item));
    output.text += escape_text(path + ": " + error.message) + "\n";
  }
  output.json[noun + "s"] = std::move(items);
  output.json[noun + "_count"] = failures.count;
}

}  // namespace larkspur::client_app
