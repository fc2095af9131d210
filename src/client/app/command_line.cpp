#include "client/app/command_line.hpp"

#include "client/app/account_commands.hpp"
#include "client/app/catalog_commands.hpp"
#include "client/app/command_builder.hpp"
#include "client/app/daemon_commands.hpp"
#include "client/app/doctor.hpp"
#include "client/app/edit_commands.hpp"
#include "client/app/find.hpp"
#include "client/app/get.hpp"
#include "client/app/key_rotation.hpp"
#include "client/app/link_argument.hpp"
#include "client/app/playback_commands.hpp"
#include "client/app/put_command.hpp"
#include "client/app/put_options.hpp"
#include "client/app/queue_commands.hpp"
#include "client/app/read_commands.hpp"
#include "client/app/repair_command.hpp"
#include "client/app/serve_command.hpp"
#include "client/app/team_commands.hpp"
#include "client/app/verify.hpp"
#include "client/app/wallet_commands.hpp"
#include "common/cli/options.hpp"

namespace larkspur::client_app {
namespace {

constexpr const char* kLinkDescription =
    "A link or a name in the catalog, optionally followed by /PATH; - reads it from standard input";

Result<uint64_t> parse_sample_size(std::string_view text) {
  ASSIGN_OR_RETURN(const int64_t count, parse_decimal(text));
  if (count > 0) return count;
  return make_error(ErrorCode::kInvalidArgument, "expected at least 1 chunk");
}

// The definition of each command, and the values of its own options.
class CommandLine : public CommandBuilder {
 public:
  using CommandBuilder::CommandBuilder;

  void add_setup_commands() {
    CLI::App& init = add_action(
        get_root(), "init", "Create a home and its account, or recover them",
        "--network network.json", [this]() -> Result<CommandOutput> {
          ASSIGN_OR_RETURN(const auto kit, initialize_home(get_options(), recovery_key_file_));
          return run(Access::kAccount, run_open_account, kit);
        });
    init.add_option("--network", get_options().network_file,
                    "The network file (default: the one in the recovery kit)")
        ->type_name("FILE");
    init.add_option("--recovery-key", recovery_key_file_,
                    "A recovery kit or exported key of an earlier home; - is standard input")
        ->type_name("FILE");
    add_retry_option(init);
    add_action(get_root(), "doctor", "Check the home and the connection, and name what is wrong",
               "", [this] { return run(Access::kReader, run_doctor); });

    CLI::App& key = add_group("key", "Manage the secret", "export");
    add_action(key, "export", "Print the recovery key, which grants access to everything",
               "> recovery-key.txt", [this] { return export_key(get_options()); });
    CLI::App& rotate =
        add_action(key, "rotate", "Replace the secret, as after the theft of a computer",
                   "--kit-copy /media/USB",
                   [this] { return run(Access::kAccount, run_rotate_key, kit_copy_); });
    rotate
        .add_option(
            "--kit-copy", kit_copy_,
            "Required: a file or directory on another drive, which gets the new recovery kit first")
        ->type_name("PATH");
    add_retry_option(rotate);
  }

  void add_put_command() {
    CLI::App& put = add_action(get_root(), "put", "Save files, directory trees or standard input",
                               "/media/CARD_A /media/CARD_B --into Film/Day02 --verify",
                               [this] { return run_put_command(); });
    put.add_option("PATH", put_.paths, "What to save; - is standard input")->required();
    put.add_flag("--stdin-from-command", runs_command_,
                 "Run the words after -- as a command, and save its output only if it succeeds");
    add_put_options(put, put_);
    add_spending_options(put);
    put.add_flag("--dry-run", put_.is_dry_run, "Read the source and show the cost; pay nothing")
        ->excludes("--verify");
    add_size_option(put, "--size", put_.stream_size,
                    "Fail unless standard input has exactly this size");
    put.add_flag("--unchecked-stdin", put_.accepts_unchecked_stream,
                 "Save a pipe without --size, although its writer may have failed");
    add_transfer_options(put);
  }

  void add_read_commands() {
    CLI::App& get = add_link_action("get", "Fetch a file or tree, or a part of one",
                                    "LINK/CLIPS/A001.mov A001.mov",
                                    [this] { return run_on_link(run_get, get_); });
    get.add_option("OUTPUT_PATH", get_.output_path, "The file or directory to create")->required();
    get.add_flag("--update", get_.is_update,
                 "Add the missing files to an existing directory; overwrite nothing");
    add_pattern_option(get, "--include", get_.included,
                       "Fetch only the matching files and directories");
    get.add_flag("--mhl", get_.writes_mhl,
                 "Then reread the copy, and add a generation to its ASC MHL history");
    get.add_flag("--trust-cache", get_.trusts_cache,
                 "Accept a FUSE drive whose write errors this user cannot check");

    CLI::App& cat = add_link_action("cat", "Write a file, or a range of it, to stdout",
                                    "LINK/A001.mov --offset 1G --length 4M",
                                    [this] { return run_on_link(run_cat, offset_, length_); });
    add_size_option(cat, "--offset", offset_, "The first byte");
    add_size_option(cat, "--length", length_, "The most bytes to write");

    add_link_action("share", "Print a link to one file or subdirectory that opens no other entry",
                    "LINK/CLIPS/A001.mov", [this] { return run_on_link(run_share); });
  }

  void add_catalog_commands() {
    CLI::App& find =
        add_action(get_root(), "find", "Search all uploads for files by name", "'A001*.mov'",
                   [this] { return run(Access::kAccount, run_find, pattern_); });
    find.add_option("PATTERN", pattern_, "A glob with *, ? or [a-z]; letter case is ignored")
        ->required();
    add_retry_option(find);

    CLI::App& rename = add_action(
        get_root(), "rename", "Change the name of an upload, or list a forgotten link again",
        "Untitled A001", [this] { return run(Access::kAccount, run_rename, link_, new_name_); });
    CLI::App& forget =
        add_action(get_root(), "forget",
                   "Remove an upload from the catalog only; its footage stays, and its link works",
                   "CameraTest", [this] { return run(Access::kAccount, run_forget, link_); });
    for (CLI::App* command : {&rename, &forget}) {
      add_parsed_option(*command, "UPLOAD", link_, read_link_argument,
                        "A name in the catalog, or a link; - reads it from standard input")
          ->required();
      add_retry_option(*command);
    }
    add_parsed_option(rename, "NEW_NAME", new_name_, parse_name, "A name that no other upload has")
        ->required();
  }

  void add_inspection_commands() {
    CLI::App& list = add_action(
        get_root(), "ls", "List the tree of a link, or this account's uploads", "LINK", [this] {
          if (!listed_link_) return run(Access::kAccount, run_list_uploads, listed_state_);
          return run(choose_access(get_options(), *listed_link_), run_list_tree, *listed_link_);
        });
    add_parsed_option(list, "LINK", listed_link_, read_link_argument, kLinkDescription);
    list.add_flag_callback(
            "--forgotten", [this] { listed_state_ = UploadState::kForgotten; },
            "List the uploads that `forget` has removed")
        ->excludes("LINK");
    list.add_flag_callback(
            "--replaced", [this] { listed_state_ = UploadState::kReplaced; },
            "List the earlier links of projects and of repaired uploads")
        ->excludes("LINK", "--forgotten");
    add_retry_option(list);

    CLI::App& verify = add_action(
        get_root(), "verify", "Challenge the holders of every chunk", "LINK --source /media/CARD_A",
        [this] { return run(choose_check_access(), run_verify, verify_); });
    add_parsed_option(verify, "LINK", verify_.link, read_link_argument, kLinkDescription);
    CLI::Option* source = add_parsed_option(verify, "--source", verify_.source, parse_nonempty_text,
                                            "Also reread PATH, and fail unless it is safe to erase")
                              ->type_name("PATH");
    add_pattern_option(verify, "--exclude", verify_.excluded,
                       "Skip the matching paths of the source")
        ->needs(source);
    verify.add_flag("--trust-cache", verify_.trusts_cache, kTrustCacheDescription)->needs(source);
    verify
        .add_flag("--all", verify_.checks_all,
                  "Verify every upload of the catalog, in place of LINK")
        ->excludes(source);
    add_parsed_option(verify, "--sample", verify_.sample_size, parse_sample_size,
                      "Download and check only N random chunks of each upload")
        ->type_name("N")
        ->excludes(source);
    add_parsed_option(verify, "--report", verify_.report_path, parse_nonempty_text,
                      "Write a dated CSV list of files, hashes and copies, without links")
        ->type_name("FILE")
        ->excludes(source);
    add_transfer_options(verify);

    CLI::App& repair = add_action(
        get_root(), "repair", "Store lost chunks again, and add parity to an upload that has none",
        "LINK", [this] {
          return run(choose_check_access(), run_repair, verify_.link, verify_.checks_all,
                     accepts_lost_records_);
        });
    add_parsed_option(repair, "LINK", verify_.link, read_link_argument, kLinkDescription);
    repair.add_flag("--all", verify_.checks_all,
                    "Repair every upload of the catalog, in place of LINK");
    repair
        .add_flag("--accept-lost-records", accepts_lost_records_,
                  "Continue without the catalog records that no node has")
        ->needs("--all");
    add_spending_options(repair);
    add_transfer_options(repair);

    add_link_action("receipts", "List the price, signed quotes and signed receipts of every chunk",
                    "LINK --json", [this] { return run(Access::kAccount, run_receipts, link_); });
  }

 private:
  Result<CommandOutput> run_put_command() {
    if (put_.project_path == "-") {
      if (!runs_command_ && std::ranges::count(put_.paths, "-") > 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--into - and the PATH - cannot both read standard input");
      }
      ASSIGN_OR_RETURN(put_.project_path, read_link_argument("-"));
    }
    if (runs_command_) put_.command_line = std::exchange(put_.paths, {"-"});
    return run(Access::kAccount, run_put, put_);
  }

  template <typename Function, typename... Arguments>
  Result<CommandOutput> run_on_link(Function function, const Arguments&... arguments) {
    return run(choose_access(get_options(), link_), function, link_, arguments...);
  }

  CLI::App& add_link_action(const std::string& name, const std::string& description,
                            const std::string& example_arguments, Program::Action action) {
    CLI::App& command =
        add_action(get_root(), name, description, example_arguments, std::move(action));
    add_parsed_option(command, "LINK", link_, read_link_argument, kLinkDescription)->required();
    add_transfer_options(command);
    return command;
  }

  // Uses the home if there is one, so that `ls` shows the result, unless --network replaces it.
  Access choose_check_access() {
    if (verify_.source || verify_.checks_all) return Access::kAccount;
    return choose_access(get_options(),
                         get_options().network_file.empty() ? "" : verify_.link.value_or(""));
  }

  std::string recovery_key_file_;
  std::string kit_copy_;
  PutOptions put_;
  bool runs_command_ = false;  // `put_.paths` is a command line.
  std::string link_;
  std::optional<std::string> listed_link_;
  UploadState listed_state_ = UploadState::kListed;
  std::string pattern_;
  std::string new_name_;
  DownloadOptions get_;
  VerifyOptions verify_;
  bool accepts_lost_records_ = false;
  uint64_t offset_ = 0;
  std::optional<uint64_t> length_;
};

}  // namespace

void add_commands(Program& program) {
  const auto command_line = std::make_shared<CommandLine>(program);
  command_line->add_global_options();
  command_line->add_setup_commands();
  add_wallet_commands(*command_line);
  add_team_commands(*command_line);
  command_line->add_put_command();
  add_daemon_commands(*command_line);
  add_queue_commands(*command_line);
  command_line->add_read_commands();
  command_line->add_catalog_commands();
  add_edit_commands(*command_line);
  add_serve_command(*command_line);
  command_line->add_inspection_commands();
  add_playback_commands(*command_line);
}

}  // namespace larkspur::client_app
