#pragma once

#include "client/s3/body_reader.hpp"
#include "client/s3/content_checker.hpp"
#include "client/s3/spool.hpp"
#include "client/s3/xml.hpp"

namespace larkspur::s3 {

// What the requests of one endpoint share.
struct EndpointState {
  Semaphore buffer_space;  // In bytes, for small objects and XML bodies.
  Semaphore stream_slots;  // For the other objects.
  size_t download_count = 0;
  BucketStore store;
  ContentChecker checker{store.get_job()};
  std::unique_ptr<Spool> spool;
};

// One authenticated request. A handler that fails before it has sent anything gets an error
// response.
struct Exchange {
  EventLoop& get_loop() const { return state.store.get_job().get_loop(); }
  int64_t get_unix_time_s() const { return to_unix_seconds(get_loop().get_unix_time()); }

  Outcome<BodyReader> open_body(uint64_t max_size) const;
  Task<Outcome<pugi::xml_document>> read_document(std::string_view root_name) const;
  // Returns a part of `file`. All such sources share one read-ahead.
  ByteSource open_range(Entry file, http::ByteRange range) const;

  Task<Outcome<>> send_header(http::Response response);
  Task<Outcome<>> send_status(unsigned status, std::vector<http::Header> headers = {});
  Task<Outcome<>> send_document(std::string root);
  // If `compute_root` takes long, it sends status 200 and then white space, so that the client does
  // not time out. A failure is then the body, as with S3.
  Task<Outcome<>> send_slow_document(Task<Outcome<std::string>> compute_root);

  EndpointState& state;
  http::Connection& connection;
  Request request;
  SignatureChain signatures;
  bool has_sent_header = false;
};

Task<Result<>> send_failure(http::Connection& connection, const Failure& failure);

}  // namespace larkspur::s3
