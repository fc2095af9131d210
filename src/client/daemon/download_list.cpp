#include "client/daemon/download_list.hpp"

#include "client/queue/queued_job.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::user_daemon {
namespace {

constexpr size_t kMaxRunningCount = 2;
constexpr size_t kMaxListedCount = 100;
constexpr size_t kMaxWarningCount = 10;

Result<> check_download(const Job& job, const Download& download) {
  for (const std::string& warning : download.restored.warnings) job.log_warning("{}", warning);
  for (const auto& [path, name] : download.restored.renamed)
    job.log_warning("'{}' is named '{}' on this drive", path, name);
  RETURN_IF_ERROR(check_no_failures(download.restored.failures, "path", "restored"));
  return download.check_result;
}

}  // namespace

size_t DownloadList::count_running() const {
  return std::ranges::count_if(downloads_, [](const auto& item) { return !item.second.result; });
}

Result<> DownloadList::start_download(std::string upload, const std::string& output_path,
                                      std::vector<std::string> warnings) {
  std::erase_if(downloads_, [&](const auto& item) {
    return item.second.result &&
           (item.first == output_path || downloads_.size() >= kMaxListedCount);
  });
  if (downloads_.contains(output_path))
    return make_error(ErrorCode::kBusy, "'{}' is already being fetched", output_path);
  if (count_running() >= kMaxRunningCount)
    return make_error(ErrorCode::kBusy, "{} downloads are already running", kMaxRunningCount);
  Item& item = downloads_[output_path];
  item.warnings = std::move(warnings);
  const auto on_message = [&item](spdlog::level::level_enum level, const std::string& text) {
    if (level >= spdlog::level::warn && item.warnings.size() < kMaxWarningCount)
      item.warnings.push_back(text);
  };
  item.job = account_.create_job({.on_message = on_message});
  (item.task = run_download(item, std::move(upload), output_path)).start();
  return {};
}

Task<> DownloadList::run_download(Item& item, std::string upload, std::string output_path) {
  const Result<Download> download = co_await account_.download_tree(
      *item.job, std::move(upload), {.output_path = std::move(output_path)});
  item.result = download ? check_download(*item.job, *download) : std::unexpected(download.error());
  item.job.reset();
}

Json DownloadList::format_downloads() {
  Json items = Json::array();
  for (auto& [path, item] : downloads_) {
    const bool has_failed = item.result && !*item.result;
    items.push_back(
        {{"path", path},
         {"encoded_path", http::encode_percent(path)},
         {"warnings", item.warnings},
         {"error", has_failed ? format_error(item.result->error()) : Json()},
         {"progress",
          item.job ? format_progress(encode_progress(item.job->sample_progress())) : Json()}});
  }
  return items;
}

}  // namespace larkspur::user_daemon
