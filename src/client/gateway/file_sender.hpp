#pragma once

#include "client/playback/file_reader.hpp"
#include "common/http/connection.hpp"

namespace larkspur::gateway {

// Answers GET and HEAD of files, with ranges and preconditions. Its responses share a read-ahead.
class FileSender {
 public:
  FileSender(ArchiveReader& reader, playback::FileReader& files) : reader_(reader), files_(files) {}

  // `file` is the entry at `location`.
  // `is_mutable` holds if the request has named a project, and not a link.
  Task<Result<>> send_file(http::Connection& connection, const http::Request& request,
                           const LinkPath& location, const Entry& file, bool is_mutable);

 private:
  Task<Result<playback::InodePtr>> make_inode(LinkPath location, const Entry& file);
  Task<Result<>> send_range(http::Connection& connection, http::Response response,
                            const LinkPath& location, const Entry& file, uint64_t offset);

  ArchiveReader& reader_;
  playback::FileReader& files_;
};

}  // namespace larkspur::gateway
