#pragma once

#include "client/verify/tree_probe.hpp"

namespace larkspur {

// A CSV file for a third party, such as an insurer, with one dated row for each upload and each of
// its files. It has no link or key. Without a path, the methods do nothing.
class VerificationReport {
 public:
  VerificationReport(Job& job, std::optional<std::filesystem::path> path)
      : job_(job), path_(std::move(path)) {}

  // Fails if the path's directory is absent, or if it names any file but an earlier report.
  Result<> check_path() const;
  void add_upload(std::string name, std::shared_ptr<const TreeProbe> probe);
  // Atomic and durable.
  Task<Result<>> write_file() const;

 private:
  struct Upload {
    int64_t unix_time_s = 0;
    std::shared_ptr<const TreeProbe> probe;
  };

  Task<Result<>> write_rows(const File& output, uint64_t& offset, const std::string& name,
                            const Upload& upload) const;

  Job& job_;
  std::optional<std::filesystem::path> path_;
  std::map<std::string, Upload> uploads_;  // By name.
};

}  // namespace larkspur
