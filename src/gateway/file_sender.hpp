#pragma once

#include "archive/reader.hpp"
#include "http/connection.hpp"

namespace larkspur::gateway {

// Answers GET and HEAD of files, with ranges and preconditions. Its responses share a read-ahead.
class FileSender {
 public:
  explicit FileSender(ArchiveReader& reader) : reader_(reader) {}

  Task<Result<>> send_file(http::Connection& connection, const http::Request& request,
                           const Entry& file);

 private:
  Task<Result<>> send_range(http::Connection& connection, http::Response response,
                            const Entry& file, uint64_t offset);

  ArchiveReader& reader_;
  size_t stream_count_ = 0;
};

}  // namespace larkspur::gateway
