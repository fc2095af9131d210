#include "client/s3/exchange.hpp"

namespace larkspur::s3 {
namespace {

// 10,000 parts with their checksums, or 1,000 keys.
constexpr uint64_t kMaxDocumentSize = 4 * kMiB;
constexpr Duration kKeepAliveInterval = 10s;

http::Response make_xml_response(unsigned status) {
  return {.status = status, .headers = {{"Content-Type", "application/xml"}}};
}

class Download {
 public:
  Download(EndpointState& state, Entry file, http::ByteRange range)
      : state_(state),
        reader_(state.store.get_job().get_reader(), std::move(file), range.offset, range.length) {
    ++state_.download_count;
  }
  Download(const Download&) = delete;
  ~Download() { --state_.download_count; }

  Task<Outcome<Payload>> read_next() {
    const uint64_t piece_count = state_.store.get_job().get_read_ahead_bytes() / kPieceSize;
    CO_ASSIGN_OR_RETURN(Payload bytes, co_await reader_.read_next(std::max<size_t>(
                                           piece_count / state_.download_count, 1)));
    co_return bytes;
  }

 private:
  EndpointState& state_;
  RangeReader reader_;
};

}  // namespace

Outcome<BodyReader> Exchange::open_body(uint64_t max_size) const {
  return BodyReader::open(get_loop(), connection, request, signatures, max_size);
}

Task<Outcome<pugi::xml_document>> Exchange::read_document(std::string_view root_name) const {
  CO_ASSIGN_OR_RETURN(BodyReader body, open_body(kMaxDocumentSize));
  const Semaphore::Permit permit = co_await state.buffer_space.acquire(body.get_size());
  CO_ASSIGN_OR_RETURN(const Payload text, co_await body.read_all());
  co_return parse_document(text.get_bytes(), root_name);
}

ByteSource Exchange::open_range(Entry file, http::ByteRange range) const {
  return std::bind_front(&Download::read_next,
                         std::make_shared<Download>(state, std::move(file), range));
}

Task<Outcome<>> Exchange::send_header(http::Response response) {
  has_sent_header = true;
  CO_RETURN_IF_ERROR(co_await connection.write_header(std::move(response)));
  co_return {};
}

Task<Outcome<>> Exchange::send_status(unsigned status, std::vector<http::Header> headers) {
  return send_header({status, std::move(headers), 0});
}

Task<Outcome<>> Exchange::send_document(std::string root) {
  has_sent_header = true;
  CO_RETURN_IF_ERROR(
      co_await connection.write_response(make_xml_response(200), root.insert(0, kXmlDeclaration)));
  co_return {};
}

Task<Outcome<>> Exchange::send_slow_document(Task<Outcome<std::string>> compute_root) {
  std::optional<Outcome<std::string>> root;
  Condition done(get_loop());
  Task<> task = store_result(std::move(compute_root), root, done);
  task.start();
  while (!co_await wait_until(get_loop(), done, kKeepAliveInterval,
                              [&] { return root.has_value(); })) {
    if (!has_sent_header) {
      CO_RETURN_IF_ERROR(co_await send_header(make_xml_response(200)));
      CO_RETURN_IF_ERROR(co_await connection.write_body(kXmlDeclaration));
    }
    CO_RETURN_IF_ERROR(co_await connection.write_body("\n"));
  }
  if (!has_sent_header) {
    CO_RETURN_IF_ERROR(*root);
    co_return co_await send_document(**root);
  }
  const std::string text = *root ? **root : format_parent("Error", format_failure(root->error()));
  CO_RETURN_IF_ERROR(co_await connection.write_body(text));
  // The response to a failure stays incomplete, so that a client that reads only the status fails
  // too.
  CO_RETURN_IF_ERROR(*root);
  CO_RETURN_IF_ERROR(co_await connection.finish_body());
  co_return {};
}

Task<Result<>> send_failure(http::Connection& connection, const Failure& failure) {
  return connection.write_response(
      make_xml_response(failure.code.status),
      std::string(kXmlDeclaration) + format_parent("Error", format_failure(failure)));
}

}  // namespace larkspur::s3
