// A generation of an ASC MHL history, and after kSeparator its chain file.

#include "client/archive/path_patterns.hpp"
#include "client/mhl/history.hpp"
#include "common/core/file.hpp"
#include "fuzz_target.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {

using namespace mhl;

constexpr std::string_view kSeparator = "<chain>";

std::vector<std::string> generate_seeds() {
  const std::string generation =
      "<hashlist><processinfo><ignore><pattern>**/[!a-c]*.mo?</pattern></ignore></processinfo>"
      "<hashes><hash><path>a/b.mov</path><previousPath>c.mov</previousPath>"
      "<xxh64 action=\"original\">0123456789abcdef</xxh64></hash></hashes></hashlist>";
  return {
      fmt::format("{}{}<ascmhldirectory><hashlist><path>0001.mhl</path><c4>{}</c4>"
                  "</hashlist></ascmhldirectory>",
                  generation, kSeparator, compute_hash(HashFormat::kC4, generation))};
}

bool run_input(std::string_view input) {
  const TemporaryDirectory root("/dev/shm");
  const std::filesystem::path directory = root.get_path() / kHistoryDirectoryName;
  std::filesystem::create_directory(directory);
  const size_t end = input.find(kSeparator);
  write_file(directory / "0001.mhl", input.substr(0, end), Overwrite::kNo).value();
  if (end != std::string_view::npos) {
    write_file(directory / kChainFileName, input.substr(end + kSeparator.size()), Overwrite::kNo)
        .value();
  }
  const Result<History> history = read_history(root.get_path());
  check_invariant(history || history.error().code == ErrorCode::kCorruptData ||
                      history.error().code == ErrorCode::kNotChecked,
                  "a history is read, or is kCorruptData or kNotChecked");
  if (!history) return false;
  const PathPatterns ignored(history->ignore_patterns);
  for (const auto& [path, record] : history->files) ignored.matches(path);
  return !history->files.empty();
}

}  // namespace larkspur::fuzz
