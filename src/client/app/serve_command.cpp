#include "client/app/serve_command.hpp"

#include "client/network_session/connectivity_monitor.hpp"
#include "client/s3/endpoint.hpp"
#include "common/cli/options.hpp"

namespace larkspur::client_app {
namespace {

constexpr size_t kMaxConnectionCount = 256;

struct ServeOptions {
  http::ServerOptions server{
      .endpoint = {"127.0.0.1", 9000},
      .allowed_hosts_setting = "--allow-host; buckets must be addressed in path style",
      .max_connection_count = kMaxConnectionCount,
      .buffers_bodies = false};
  std::string spool_directory;
  std::optional<uint64_t> spool_size;
};

Result<std::string> read_key(const char* variable_name) {
  const char* const value = std::getenv(variable_name);
  const std::string_view key = trim_text(value == nullptr ? "" : value);
  if (!key.empty()) return std::string(key);
  return make_error(ErrorCode::kInvalidArgument,
                    "set {} to a key of your choice, such as the output of `openssl rand -hex 20`",
                    variable_name);
}

Task<Result<>> run_endpoint(CommandContext& context, ServeOptions options,
                            s3::Credentials credentials) {
  context.progress.stop();
  const std::filesystem::path spool_directory =
      options.spool_directory.empty() ? context.account.get_home().get_directory() / "s3-spool"
                                      : std::filesystem::path(options.spool_directory);
  CO_RETURN_IF_ERROR(MountPointLog(context.account.get_home().get_directory())
                         .check_and_add_drive(spool_directory));
  CO_ASSIGN_OR_RETURN(
      const auto handler,
      co_await s3::open_endpoint(
          context.job, context.account.get_catalog(),
          {credentials, spool_directory / context.account.get_id().to_text(), options.spool_size}));
  CO_ASSIGN_OR_RETURN(const auto server,
                      http::Server::create(context.loop, *handler, options.server));
  const std::string url = fmt::format("http://{}/", server->get_endpoint().to_text());
  context.report.get_output().json = {{"url", url}};
  spdlog::info("serving S3 at {}", url);
  TaskScope monitor(context.job.get_loop());
  monitor.spawn(log_delay_causes(context.transports, context.job));
  co_await server->run_accept_loop();
  co_return {};
}

}  // namespace

void add_serve_command(CommandBuilder& builder) {
  const auto options = std::make_shared<ServeOptions>();
  CLI::App& serve = builder.add_group("serve", "Serve the projects to other programs", "s3");
  CLI::App& command = builder.add_action(
      serve, "s3",
      "Serve projects as S3 buckets, with the keys in LARKSPUR_S3_ACCESS_KEY and "
      "LARKSPUR_S3_SECRET_KEY",
      "--listen 127.0.0.1:9000", [&builder, options]() -> Result<CommandOutput> {
        s3::Credentials credentials;
        ASSIGN_OR_RETURN(credentials.access_key, read_key("LARKSPUR_S3_ACCESS_KEY"));
        ASSIGN_OR_RETURN(credentials.secret_key, read_key("LARKSPUR_S3_SECRET_KEY"));
        return builder.run_server(Access::kAccount, 2min, [&](CommandContext& context) {
          return run_endpoint(context, *options, credentials);
        });
      });
  add_endpoint_option(command, "--listen", options->server.endpoint, "The address to listen on")
      ->default_str(options->server.endpoint.to_text());
  command
      .add_option("--allow-host", options->server.allowed_hosts,
                  "A further host name by which requests may address the endpoint")
      ->type_name("NAME");
  command
      .add_option(
          "--spool-dir", options->spool_directory,
          "Holds the parts of multipart uploads until they are saved (default: in the home)")
      ->type_name("DIR");
  add_size_option(
      command, "--spool-size", options->spool_size,
      "At least four times the largest part (default: half of the free space, up to 20G)");
  builder.add_spending_options(command);
  builder.add_transfer_options(command);
  command.get_option("--retry-for")
      ->description("How long a request keeps trying without progress (default: 2m)");
}

}  // namespace larkspur::client_app
