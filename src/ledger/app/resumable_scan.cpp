#include "ledger/app/resumable_scan.hpp"

#include "common/core/file.hpp"
#include "common/core/hash.hpp"

namespace larkspur::ledger_app {
namespace {

// The file has a line with the checksum, and then the state as JSON.
constexpr size_t kMaxFileSize = kGiB;
constexpr Duration kSaveInterval = 30s;

}  // namespace

void add_scan_options(CLI::App& command, ScanOptions& options, std::string_view default_duration) {
  add_duration_option(
      command, "--max-duration", options.max_duration,
      fmt::format("Report what is checked by then, and fail (default: {})", default_duration));
  command
      .add_option("--progress-file", options.progress_file,
                  "Keep the progress in this file until the end, and resume from it")
      ->type_name("FILE");
}

Result<Json> ResumableScan::load_state() const {
  if (path_.empty() || is_absent(path_)) return Json();
  ASSIGN_OR_RETURN(const std::string text, read_file(path_, kMaxFileSize));
  if (text.empty()) return Json();
  const std::string_view state = std::string_view(text).substr(text.find('\n') + 1);
  if (text.starts_with(compute_checksum(state))) return Json::parse(state);
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not the progress of this command, with this database and these "
                    "options; name another --progress-file",
                    path_.string());
}

Result<> ResumableScan::save_state_if_due(const std::function<Json()>& make_state) {
  if (path_.empty() || Clock::now() < save_time_ + kSaveInterval) return {};
  return save_state(make_state());
}

Result<> ResumableScan::save_state(const Json& state) {
  if (path_.empty()) return {};
  save_time_ = Clock::now();
  const std::string text = state.dump();
  return write_file(path_, compute_checksum(text) + "\n" + text, Overwrite::kYes);
}

Result<> ResumableScan::remove_state() const {
  std::error_code error;
  if (!path_.empty()) std::filesystem::remove(path_, error);
  if (!error) return {};
  return make_system_error(error.value(), fmt::format("cannot remove '{}'", path_.string()));
}

std::string_view ResumableScan::get_advice() const {
  return path_.empty() ? "with --progress-file, a repeated command resumes"
                       : "repeat the command to resume";
}

std::string ResumableScan::compute_checksum(std::string_view state) const {
  return compute_sha256({"progress 1 ", subject_, state}).to_hex();
}

}  // namespace larkspur::ledger_app
