#include "client/app/playback_commands.hpp"

#include "client/app/gateway_command.hpp"
#include "client/app/link_argument.hpp"
#include "client/app/mount_command.hpp"
#include "common/cli/options.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::client_app {
namespace {

using cache::Workspace;
using WorkspaceCommand = std::function<Task<Result<>>(CommandContext&, Workspace&)>;

constexpr const char* kUploadDescription =
    "A name that `larkspur ls` lists or a link, optionally with /PATH; - reads it from standard "
    "input";

struct Arguments {
  std::string upload;
  cache::CacheOptions cache;
  GatewayOptions gateway;
  MountArguments mount;
};

Task<Result<>> run_in_workspace(const cache::CacheOptions& options, const WorkspaceCommand& command,
                                CommandContext& context) {
  const bool has_account = context.job.get_session().has_secret();
  std::optional<std::filesystem::path> home_directory;
  if (has_account || context.options.account.network_file.empty()) {
    CO_ASSIGN_OR_RETURN(const Home home, Home::locate(context.options.account.home));
    home_directory = home.get_directory();
  } else if (options.capacity_bytes > 0 && !options.directory) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "with --network, --cache-size needs --cache-dir");
  }
  const auto workspace = co_await Workspace::open(
      context.job, home_directory, has_account ? &context.account.get_catalog() : nullptr, options);
  // A server ends by its cancellation.
  const ScopeExit report_traffic([&] {
    Json& json = context.report.get_output().json;
    json["fetched_bytes"] = workspace->get_source().get_fetched_bytes();
    json["cache_hit_bytes"] = workspace->get_source().get_hit_bytes();
  });
  co_return co_await command(context, *workspace);
}

Command bind_workspace(const Arguments& arguments, WorkspaceCommand command) {
  return std::bind_front(run_in_workspace, arguments.cache, std::move(command));
}

void report_pins(Report& report, std::span<const cache::PinRecord> pins, std::string_view verb) {
  report.begin_list("pins");
  for (const cache::PinRecord& pin : pins) {
    report.add_item(
        {{"name", pin.name},
         {"size", pin.size},
         {"is_complete", pin.is_complete},
         {"cache_directory", pin.cache_directory.string()}},
        fmt::format("{} {} ({}{}) in {}", verb, escape_text(pin.name), format_size(pin.size),
                    pin.is_complete ? "" : ", incomplete", pin.cache_directory.string()));
  }
}

Task<Result<>> run_pin(const std::string& upload, CommandContext& context, Workspace& workspace) {
  std::vector<cache::PinRecord> pins;
  if (upload.empty()) {
    pins = co_await workspace.check_pins();
  } else {
    CO_ASSIGN_OR_RETURN(pins.emplace_back(), co_await workspace.pin_path(upload));
  }
  report_pins(context.report, pins, "Pinned");
  if (pins.empty()) context.report.get_output().text = "Nothing is pinned.";
  co_return {};
}

Task<Result<>> run_unpin(const std::string& upload, CommandContext& context, Workspace& workspace) {
  CO_ASSIGN_OR_RETURN(const auto pins, co_await workspace.unpin_path(upload));
  report_pins(context.report, pins, "Unpinned");
  co_return {};
}

void add_cache_options(CLI::App& command, cache::CacheOptions& options) {
  const auto parse_capacity = [](std::string_view text) -> Result<uint64_t> {
    ASSIGN_OR_RETURN(const uint64_t size, parse_size(text));
    if (size == 0 || size >= kMaxChunkSize) return size;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} bytes is less than one chunk of 1M; add a suffix, as in 200G", size);
  };
  add_parsed_option(
      command, "--cache-dir", options.directory, parse_nonempty_text,
      "Where to keep encrypted chunks (default: the last one given, or cache in the home)")
      ->type_name("DIR");
  add_parsed_option(command, "--cache-size", options.capacity_bytes, parse_capacity,
                    "The most that the cache holds, pins included; 0 turns it off (default: the "
                    "last one given, or 10G)")
      ->type_name("SIZE");
}

void add_gateway_command(CommandBuilder& builder, const std::shared_ptr<Arguments>& arguments) {
  GatewayOptions& options = arguments->gateway;
  CLI::App& gateway = builder.add_action(
      builder.get_root(), "gateway",
      "Serve /LINK[/PATH] and /NAME[/PATH] over HTTP to players, editors and browsers",
      "--listen 127.0.0.1:8080", [&builder, arguments] {
        return builder.run_server(
            choose_gateway_access(arguments->gateway), 20s,
            bind_workspace(*arguments, std::bind_front(run_gateway, arguments->gateway)));
      });
  add_endpoint_option(gateway, "--listen", options.listen_address, "The address to listen on")
      ->default_str(options.listen_address.to_text());
  gateway
      .add_option("--allow-host", options.allowed_hosts,
                  "A further host name by which requests may address the gateway")
      ->type_name("NAME");
  CLI::Option* const names =
      gateway.add_flag("--names,!--no-names", options.serves_names,
                       "Serve all uploads of this account by name, to whoever can connect");
  gateway
      .add_flag("--local-names", options.serves_local_names,
                "Serve them only to this user's processes on Linux; a tunnel that you run is one")
      ->excludes(names);
  add_cache_options(gateway, arguments->cache);
  builder.add_transfer_options(gateway);
  gateway.get_option("--retry-for")
      ->description("How long a request keeps trying without progress (default: 20s)");
}

void add_mount_command(CommandBuilder& builder, const std::shared_ptr<Arguments>& arguments) {
  CLI::App& mount = builder.add_action(
      builder.get_root(), "mount",
      "Show a project or link as a read-only file system, until Ctrl-C (Linux only)",
      "Harbour ~/footage --cache-size 200G", [&builder, arguments] {
        return builder.run_server(
            choose_access(builder.get_options(), arguments->upload), 2min,
            bind_workspace(*arguments,
                           std::bind_front(run_mount, arguments->upload, arguments->mount)));
      });
  add_parsed_option(mount, "LINK", arguments->upload, read_link_argument, kUploadDescription)
      ->required();
  mount.add_option("DIR", arguments->mount.directory, "An empty or new directory")->required();
  mount.add_flag("--allow-other", arguments->mount.allows_other_users,
                 "Let all users of this computer read the files");
  add_cache_options(mount, arguments->cache);
  builder.add_transfer_options(mount);
  mount.get_option("--retry-for")
      ->description("How long a read keeps trying without progress (default: 2m)");
}

void add_pin_commands(CommandBuilder& builder, const std::shared_ptr<Arguments>& arguments) {
  const auto make_action = [&](auto function) {
    return [&builder, arguments, function] {
      return builder.run(Access::kAccount,
                         bind_workspace(*arguments, std::bind_front(function, arguments->upload)));
    };
  };
  const auto parse_upload = [](std::string_view text) -> Result<std::string> {
    RETURN_IF_ERROR(parse_nonempty_text(text));
    return read_link_argument(text);
  };
  CLI::App& pin = builder.add_action(builder.get_root(), "pin",
                                     "Keep a file or directory in the cache, for mount and gateway "
                                     "without a network; or list the pins",
                                     "Harbour/Day1/CARD_A", make_action(run_pin));
  add_parsed_option(pin, "LINK", arguments->upload, parse_upload, kUploadDescription);
  add_cache_options(pin, arguments->cache);
  builder.add_transfer_options(pin);
  CLI::App& unpin =
      builder.add_action(builder.get_root(), "unpin", "Release the pins at or below a path",
                         "Harbour/Day1", make_action(run_unpin));
  add_parsed_option(unpin, "LINK", arguments->upload, parse_upload, kUploadDescription)->required();
}

}  // namespace

void add_playback_commands(CommandBuilder& builder) {
  const auto arguments = std::make_shared<Arguments>();
  add_gateway_command(builder, arguments);
  add_mount_command(builder, arguments);
  add_pin_commands(builder, arguments);
}

}  // namespace larkspur::client_app
