#include "apps/client/report.hpp"

#include "apps/cli/command_output.hpp"
#include "core/utf8.hpp"
#include "platform/process.hpp"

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
  text += format_json(key) + ":[";
  for (size_t index = 0; index < count; ++index) {
    text.append(index > 0 ? "," : "").append(format_json(get_value(index)));
    if (text.size() >= 64 * kKiB) write_output(std::exchange(text, {}));
  }
  write_output(text + "]}");
}

int Report::finish(const Result<>& result) {
  progress_.stop();
  if (!result) output_.error = Error{result.error().code, escape_text(result.error().message)};
  if (!output_.error && !write_result_) output_.error = write_result_.error();
  if (!is_json_ || !has_list_) return print_result(std::move(output_), is_json_);
  if (const auto& error = output_.error) {
    output_.json["error"] = format_error(*error);
  }
  write_output(output_.json.empty() ? "]}\n" : "]," + format_json(output_.json).substr(1) + "\n");
  if (!output_.error && !write_result_) output_.error = write_result_.error();
  return print_result(CommandOutput{.error = output_.error}, false);
}

}  // namespace larkspur::client_app
