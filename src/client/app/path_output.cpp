#include "client/app/path_output.hpp"

namespace larkspur::client_app {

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
