#include "client/app/put_options.hpp"

#include "common/cli/options.hpp"

namespace larkspur::client_app {

void add_destination_options(CLI::App& command, PutOptions& options) {
  add_parsed_option(command, "--into", options.project_path, parse_nonempty_text,
                    "Add the sources to this directory of the project NAME, creating either one")
      ->type_name("NAME/PATH");
  add_pattern_option(command, "--exclude", options.excluded,
                     "Skip the matching files and directories");
}

void add_put_options(CLI::App& command, PutOptions& options) {
  add_parsed_option(command, "--name", options.name, parse_name,
                    "The name in the catalog, and the file name of standard input")
      ->type_name("NAME");
  add_destination_options(command, options);
  command
      .add_option("--copy-to", options.copy_directories,
                  "First make a verified copy DIR/NAME, and upload from it; up to three times")
      ->allow_extra_args(false)
      ->type_name("DIR");
  command.add_flag("--update", options.is_update,
                   "Add new and differing files to the upload or project directory of that name");
  command.add_flag("--verify", options.should_verify,
                   "Then reread the source, and fail unless it is safe to erase");
  command.add_flag("--trust-cache", options.trusts_cache, kTrustCacheDescription);
}

}  // namespace larkspur::client_app
