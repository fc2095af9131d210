#include "client/app/daemon_commands.hpp"

#include "client/daemon/daemon.hpp"
#include "client/daemon/daemon_control.hpp"
#include "client/network_session/rate_timetable.hpp"
#include "common/cli/options.hpp"

namespace larkspur::client_app {
namespace {

using user_daemon::DaemonOptions;

// Several jobs and watches use these threads at once.
constexpr size_t kBlockingIoThreadCount = 24;

Result<std::string> parse_timetable(std::string_view text) {
  RETURN_IF_ERROR(RateTimetable::from_text(text));
  return std::string(text);
}

// Returns the arguments that run the daemon of `home` with the options of this command.
std::vector<std::string> list_daemon_arguments(const CLI::App& root, const Home& home) {
  std::vector<std::string> arguments = {"daemon", "--home",
                                        std::filesystem::absolute(home.get_directory()).string()};
  const auto add_options = [&](const CLI::App& command, std::initializer_list<const char*> names) {
    for (const char* name : names) {
      for (const std::string& value : command.get_option(name)->results())
        arguments.insert(arguments.end(), {name, value});
    }
  };
  add_options(root, {"--bind-address", "--proxy", "--nat-entries", "--log-level"});
  add_options(*root.get_subcommand("daemon"), {"--listen", "--bwlimit", "--on-complete"});
  return arguments;
}

[[noreturn]] void run_in_foreground(const CommandOptions& options, const Home& home,
                                    const DaemonOptions& daemon_options) {
  AsioLoop loop({.compute_thread_count = choose_compute_thread_count(),
                 .blocking_io_thread_count = kBlockingIoThreadCount});
  const Result<> result =
      loop.run_task(user_daemon::run_daemon(loop, home, options.sockets, daemon_options));
  exit_process(print_result(result ? CommandOutput() : CommandOutput{.error = result.error()},
                            options.is_json));
}

Result<CommandOutput> report_service(const Result<std::filesystem::path>& path,
                                     const std::string& text) {
  RETURN_IF_ERROR(path);
  return CommandOutput{{{"path", path->empty() ? Json() : Json(path->string())}}, text};
}

Result<CommandOutput> open_pages(const CLI::App& root, const Home& home) {
  ASSIGN_OR_RETURN(const auto address,
                   user_daemon::ensure_daemon(home, list_daemon_arguments(root, home)));
  if (root.get_subcommand("ui")->count("--no-browser") == 0) {
    if (const Result<> opened = user_daemon::open_browser(home, address); !opened)
      spdlog::warn("open this address in a browser: {}", opened.error().message);
  }
  return CommandOutput{{{"url", address.get_page_url()}}, address.get_page_url()};
}

}  // namespace

void add_daemon_commands(CommandBuilder& builder) {
  CLI::App& root = builder.get_root();
  const auto add_action =
      [&](CLI::App& parent, const std::string& name, const std::string& description,
          const std::string& example,
          const std::function<Result<CommandOutput>(const Home&)>& action) -> CLI::App& {
    return builder.add_action(
        parent, name, description, example, [&builder, action]() -> Result<CommandOutput> {
          ASSIGN_OR_RETURN(const Home home, Home::locate(builder.get_options().home));
          return action(home);
        });
  };

  add_action(root, "ui", "Open Larkspur's pages in the browser, and start the daemon if necessary",
             "", std::bind_front(open_pages, std::cref(root)))
      .add_flag("--no-browser")
      ->description("Only print the address");

  const auto options = std::make_shared<DaemonOptions>();
  CLI::App& daemon =
      add_action(root, "daemon", "Run the queue, the watched directories and the pages",
                 "--bwlimit '08:00,2M 19:00,off'",
                 [&builder, &root, options](const Home& home) -> Result<CommandOutput> {
                   options->arguments = list_daemon_arguments(root, home);
                   if (root.get_subcommand("daemon")->count("--detach") == 0)
                     run_in_foreground(builder.get_command_options(), home, *options);
                   RETURN_IF_ERROR(user_daemon::lock_daemon(home, 0s));
                   RETURN_IF_ERROR(user_daemon::ensure_daemon(home, options->arguments));
                   return CommandOutput{.text = "The daemon is running."};
                 });
  add_parsed_option(daemon, "--listen", options->listen_address, user_daemon::parse_listen_address,
                    "The loopback address of the pages (default: any free port of 127.0.0.1)")
      ->type_name("HOST:PORT");
  add_parsed_option(daemon, "--bwlimit", options->bandwidth_limit, parse_timetable,
                    kRateLimitDescription)
      ->type_name("RATE");
  daemon
      .add_option("--on-complete", options->completion_command,
                  "A shell command for each job that ends; LARKSPUR_JOB_* variables describe it")
      ->type_name("COMMAND");
  daemon.add_flag("--detach")
      ->description("Run in the background, and log to daemon.log in the home");

  add_action(daemon, "install", "Run the daemon, with these options, now and from each login on",
             "--bwlimit 5M", [&root](const Home& home) {
               return report_service(
                   user_daemon::install_service(home, list_daemon_arguments(root, home)),
                   "The daemon runs now, and from each login on.");
             });
  add_action(daemon, "uninstall", "Stop the daemon, and undo `daemon install`", "",
             [](const Home& home) {
               return report_service(user_daemon::uninstall_service(home),
                                     "The daemon no longer starts at login.");
             });
  add_action(daemon, "stop", "Stop the daemon; its jobs resume at its next start", "",
             [](const Home& home) -> Result<CommandOutput> {
               const bool was_running =
                   !is_absent(home.get_directory()) && !user_daemon::lock_daemon(home, 0s);
               RETURN_IF_ERROR(user_daemon::stop_daemon(home));
               return CommandOutput{.text = was_running ? "The daemon has stopped."
                                                        : "No daemon is running."};
             });
}

}  // namespace larkspur::client_app
