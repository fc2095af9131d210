#pragma once

#include "archive/reader.hpp"
#include "core/semaphore.hpp"
#include "http/connection.hpp"

namespace larkspur::gateway {

// Streams directories as ZIP64 archives, a bounded number at a time.
class ZipSender {
 public:
  explicit ZipSender(ArchiveReader& reader);

  Task<Result<>> send_archive(http::Connection& connection, const http::Request& request,
                              const Entry& directory);

 private:
  ArchiveReader& reader_;
  Semaphore slots_;
};

}  // namespace larkspur::gateway
