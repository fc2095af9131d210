#pragma once

#include "client/gateway/file_sender.hpp"
#include "client/gateway/zip_sender.hpp"
#include "common/http/server.hpp"

namespace larkspur::gateway {

// Routes the requests for /LINK[/PATH] and /NAME[/PATH].
class RequestHandler final : public http::Handler {
 public:
  // Parses what a user pastes into the home page.
  using LinkParser = Result<LinkPath> (*)(std::string_view text);
  // Resolves a path that starts with no valid link.
  using NameResolver =
      std::function<Task<Result<LinkPath>>(const http::Request&, std::string text)>;

  RequestHandler(ArchiveReader& reader, LinkParser parse_link, NameResolver resolve_name = {})
      : reader_(reader),
        parse_link_(parse_link),
        resolve_name_(std::move(resolve_name)),
        file_reader_(reader),
        files_(reader, file_reader_),
        archives_(reader, file_reader_) {}

  Task<Result<>> handle_request(http::Connection& connection, http::Request request) override;
  Task<Result<>> send_refusal(http::Connection& connection, Error error) override;

 private:
  Task<Result<>> serve_home(http::Connection& connection, const http::Request& request);
  Task<Result<>> redirect_to_pasted_link(http::Connection& connection, LinkPath location);
  Task<Result<LinkPath>> resolve_path(const http::Request& request, std::string text);
  Task<Result<>> serve_link(http::Connection& connection, const http::Request& request);
  Task<Result<>> serve_directory(http::Connection& connection, const http::Request& request,
                                 const LinkPath& location, const Entry& directory);
  // Sends the listing of a directory, or the player of a file.
  Task<Result<>> serve_page(http::Connection& connection, const http::Request& request,
                            const LinkPath& location, const Entry& entry);

  ArchiveReader& reader_;
  LinkParser parse_link_;
  NameResolver resolve_name_;
  playback::FileReader file_reader_;
  FileSender files_;
  ZipSender archives_;
};

}  // namespace larkspur::gateway
