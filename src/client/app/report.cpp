#include "client/app/report.hpp"

#include "common/cli/command_output.hpp"
#include "common/core/utf8.hpp"
#include "common/platform/process.hpp"

namespace larkspur::client_app {

Result<> write_standard_output(std::string_view bytes) {
  const auto written = platform::write_standard_stream(platform::StandardStream::kOutput, bytes);
  if (written) return {};
  platform::exit_if_pipe_is_broken();
  return make_system_error(written.error(), "cannot write to standard output");
}

void Report::write_output(const std::string& text) {
  if (write_result_) write_result_ = write_standard_output(text);
}

void Report::begin_list(const std::string& key) {
  if (is_json_) write_output((has_list_ ? "]," : "{") + format_json(key) + ":[");
  has_list_ = true;
  has_item_ = false;
}

void Report::add_item(const Json& item, const std::string& line) {
  progress_.clear_line();
  if (is_json_) {
    write_output((std::exchange(has_item_, true) ? "," : "") + format_json(item));
  } else if (!line.empty()) {
    write_output(line + "\n");
  }
}

void Report::add_item(const Json& item, const std::string& line, const std::string& key,
                      size_t count, const std::function<Json(size_t index)>& get_value) {
  if (!is_json_) return add_item(item, line);
  progress_.clear_line();
  std::string text = (std::exchange(has_item_, true) ? "," : "") + format_json(item);
  text.back() = ',';
  write_output(text + format_json(key) + ":");
  write_values(count, get_value);
  write_output("}");
}

void Report::write_values(size_t count, const std::function<Json(size_t index)>& get_value) {
  std::string text = "[";
  for (size_t index = 0; index < count; ++index) {
    text.append(index > 0 ? "," : "").append(format_json(get_value(index)));
    if (text.size() >= 64 * kKiB) write_output(std::exchange(text, {}));
  }
  write_output(text + "]");
}

Json Report::defer_list(size_t count, std::function<Json(size_t index)> get_value) {
  if (count == 0 || !is_json_) return Json::array();
  deferred_lists_.emplace_back(count, std::move(get_value));
  return placeholder_prefix_ + std::to_string(deferred_lists_.size() - 1);
}

void Report::write_with_deferred_lists(std::string_view text) {
  const std::string marker = '"' + placeholder_prefix_;
  for (size_t start = 0; (start = text.find(marker)) != text.npos;) {
    write_output(std::string(text.substr(0, start)));
    text.remove_prefix(start + marker.size());
    const size_t end = text.find('"');
    const auto& [count, get_value] = deferred_lists_.at(std::stoul(std::string(text, 0, end)));
    write_values(count, get_value);
    text.remove_prefix(end + 1);
  }
  write_output(std::string(text));
}

int Report::finish(const Result<>& result) {
  progress_.stop();
  if (!result) output_.error = Error{result.error().code, escape_text(result.error().message)};
  if (!output_.error && !write_result_) output_.error = write_result_.error();
  if (!is_json_ || (!has_list_ && deferred_lists_.empty()))
    return print_result(std::move(output_), is_json_);
  if (const auto& error = output_.error) {
    output_.json["error"] = format_error(*error);
  }
  std::string text = format_json(output_.json);
  if (has_list_) text = output_.json.empty() ? "]}" : "]," + text.substr(1);
  write_with_deferred_lists(text + "\n");
  if (!output_.error && !write_result_) output_.error = write_result_.error();
  return print_result(CommandOutput{.error = output_.error}, false);
}

}  // namespace larkspur::client_app
