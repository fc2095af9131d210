#include "client/app/command_builder.hpp"

#include "client/network_session/rate_timetable.hpp"
#include "common/cli/options.hpp"
#include "common/platform/process.hpp"

namespace larkspur::client_app {
namespace {

Result<IpAddress> parse_ip_address(std::string_view text) {
  if (const auto address = IpAddress::from_text(trim_text(text))) return *address;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not an IP address", text);
}

Result<RateSchedule> parse_rate_schedule(std::string_view text) {
  ASSIGN_OR_RETURN(const RateTimetable timetable, RateTimetable::from_text(text));
  if (!timetable.has_limit()) return nullptr;
  return [timetable](UnixTime time) { return timetable.get_limits(time); };
}

}  // namespace

Result<std::string> parse_nonempty_text(std::string_view text) {
  if (!text.empty()) return std::string(text);
  return make_error(ErrorCode::kInvalidArgument, "the value is empty");
}

Result<std::string> parse_name(std::string_view text) {
  if (is_valid_name(text)) return std::string(text);
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a file name of 1 to 255 bytes without '/'");
}

CLI::Option* add_pattern_option(CLI::App& command, const std::string& name,
                                std::vector<std::string>& patterns,
                                const std::string& description) {
  return command.add_option(name, patterns, description + ", as in rsync; may be repeated")
      ->allow_extra_args(false)
      ->type_name("PATTERN");
}

void CommandBuilder::add_global_options() {
  root_
      .add_option("--home", options_.account.home,
                  "The directory of the secret, catalog and receipts (default: "
                  "~/.local/share/larkspur on Linux)")
      ->envname("LARKSPUR_HOME")
      ->type_name("DIR");
  root_
      .add_option("--network", options_.account.network_file,
                  "The network file; with it, reading a link needs no home")
      ->type_name("FILE");
  add_parsed_option(root_, "--team", options_.account.team, parse_nonempty_text,
                    "Use the catalog and the balance of this team")
      ->type_name("NAME");
  add_parsed_option(root_, "--bind-address", options_.sockets.bind_address, parse_ip_address,
                    "The source address of connections")
      ->type_name("IP");
  const auto set_proxy = [this](const std::string& url) { options_.sockets.proxy_url = url; };
  root_
      .add_option_function<std::string>(
          "--proxy", set_proxy,
          "An http://, socks5:// or socks5h:// proxy; '' for none (default: ALL_PROXY)")
      ->type_name("URL");
  root_
      .add_option(
          "--nat-entries", options_.sockets.nat_entry_count,
          "The most connections that are open or were closed in the last 2 minutes; beyond that, "
          "connected nodes relay the requests (default: as many as the router takes)")
      ->check(CLI::Range(kMinNatEntryCount, kMaxNatEntryCount))
      ->type_name("COUNT");
  root_.add_option("--progress", progress_, "The format of the progress on stderr")
      ->check(CLI::IsMember({"text", "json", "none"}))
      ->capture_default_str();
}

Result<CommandOutput> CommandBuilder::run_server(Access access, Duration default_retry_duration,
                                                 const Command& command) const {
  CommandOptions options = get_command_options();
  options.account.retry_duration = options.account.retry_duration.value_or(default_retry_duration);
  options.is_server = true;
  return run_command(options, access, command);
}

CommandOptions CommandBuilder::get_command_options() const {
  CommandOptions options = options_;
  options.is_json = program_.is_json();
  if (progress_ == "json") options.progress_mode = ProgressMode::kJson;
  if (progress_ == "text") {
    options.progress_mode = platform::is_terminal(platform::StandardStream::kError)
                                ? ProgressMode::kTerminal
                                : ProgressMode::kLines;
  }
  return options;
}

CLI::App& CommandBuilder::add_group(const std::string& name, const std::string& description,
                                    const std::string& example_command) {
  return program_.add_command(root_, name, description,
                              fmt::format("larkspur {} {}", name, example_command), {});
}

CLI::App& CommandBuilder::add_action(CLI::App& parent, const std::string& name,
                                     const std::string& description,
                                     const std::string& example_arguments, Program::Action action) {
  const std::string prefix = &parent == &root_ ? "larkspur" : "larkspur " + parent.get_name();
  const std::string example = fmt::format("{} {} {}", prefix, name, example_arguments);
  return program_.add_command(parent, name, description, std::string(trim_text(example)),
                              [owner = shared_from_this(), action] { return action(); });
}

void CommandBuilder::add_spending_options(CLI::App& command) {
  add_parsed_option(command, "--max-price", options_.max_price, parse_nonempty_text,
                    "The highest price to pay for one chunk")
      ->type_name("AMOUNT");
  add_parsed_option(command, "--max-total", options_.max_total, parse_nonempty_text,
                    "The highest amount that this run may spend, in units or such as 'EUR 4.20'")
      ->type_name("AMOUNT");
}

void CommandBuilder::add_retry_option(CLI::App& command) {
  add_duration_option(command, "--retry-for", options_.account.retry_duration,
                      "How long to keep trying without progress (default: 5m once connected)");
}

void CommandBuilder::add_transfer_options(CLI::App& command) {
  add_parsed_option(command, "--bwlimit", options_.sockets.rate_schedule, parse_rate_schedule,
                    kRateLimitDescription)
      ->type_name("RATE");
  add_retry_option(command);
}

}  // namespace larkspur::client_app
