#pragma once

#include "client/account_api/account.hpp"
#include "common/core/json.hpp"

namespace larkspur::user_daemon {

// The downloads that the pages have started. They end with the daemon, and resume when repeated.
class DownloadList {
 public:
  explicit DownloadList(Account& account) : account_(account) {}

  Result<> start_download(std::string upload, const std::string& output_path,
                          std::vector<std::string> warnings);
  // Cancels the download if it runs, and removes it from the list.
  void remove_download(const std::string& output_path) { downloads_.erase(output_path); }
  bool is_busy() const { return count_running() > 0; }
  Json format_downloads();

 private:
  struct Item {
    std::unique_ptr<Job> job;
    std::optional<Result<>> result;
    std::vector<std::string> warnings;
    Task<> task;
  };

  size_t count_running() const;
  Task<> run_download(Item& item, std::string upload, std::string output_path);

  Account& account_;
  std::map<std::string, Item> downloads_;  // By output path.
};

}  // namespace larkspur::user_daemon
