#pragma once

#include <list>

#include "client/gateway/piece_stream.hpp"
#include "client/playback/file_reader.hpp"
#include "common/core/semaphore.hpp"
#include "common/http/connection.hpp"

namespace larkspur::gateway {

// Streams directories as ZIP64 archives, a bounded number at a time.
class ZipSender {
 public:
  // The archives' read-ahead is deducted from that of `files`.
  ZipSender(ArchiveReader& reader, playback::FileReader& files);

  Task<Result<>> send_archive(http::Connection& connection, const http::Request& request,
                              const Entry& directory);

 private:
  Task<Result<>> send_members(http::Connection& connection, http::Response response,
                              const Entry& root);
  void assign_windows();

  ArchiveReader& reader_;
  playback::FileReader& files_;
  Semaphore slots_;
  std::list<PieceStream> streams_;
};

}  // namespace larkspur::gateway
