// An MHL list outside a history, which is checked against a card with one clip.

#include "client/mhl/tree_hasher.hpp"
#include "common/core/file.hpp"
#include "fuzz_target.hpp"
#include "testing/support/temporary_directory.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::fuzz {

using namespace mhl;

constexpr std::string_view kClip = "footage";

std::vector<std::string> generate_seeds() {
  return {
      fmt::format("<hashlist version=\"1.1\"><hash><file>Clips/a.mov</file><size>7</size>"
                  "<xxhash>{}</xxhash><xxhash64be>{}</xxhash64be></hash></hashlist>",
                  compute_hash(HashFormat::kXxh32, kClip), compute_hash(HashFormat::kXxh64, kClip)),
      R"(<hashlist><hash><file>D:\A\..\B\Clips\a.mov</file><size>7</size><null/></hash></hashlist>)",
      fmt::format("<hashlist version=\"2.0\"><hashes><hash><path size=\"7\">clips/A.MOV</path>"
                  "<md5 action=\"original\">{}</md5></hash></hashes></hashlist>",
                  compute_hash(HashFormat::kMd5, kClip))};
}

bool run_input(std::string_view input) {
  const TemporaryDirectory root("/dev/shm");
  std::filesystem::create_directory(root.get_path() / "Clips");
  write_file(root.get_path() / "Clips/a.mov", kClip, Overwrite::kNo).value();
  write_file(root.get_path() / "card.mhl", input, Overwrite::kNo).value();
  VirtualLoop loop;
  const SourceSnapshot card =
      loop.run_task(SourceSnapshot::scan_tree(loop, root.get_path())).value();
  TreeHasher hasher(loop, card);
  check_invariant(loop.run_task(hasher.read_lists(ListScope::kTree)).has_value(),
                  "an unusable list is a finding, not an error");
  loop.run_task(hasher.read_files([](uint64_t /*byte_count*/) {})).value();
  CheckFindings findings;
  const MatchCounts counts = hasher.check_files(findings);
  if (!parse_hash_list("card.mhl", input)) {
    check_invariant(findings.get_result() == CheckResult::kNotChecked,
                    "a malformed list neither passes nor shows damage");
  }
  return counts.verified_count + counts.size_only_count > 0;
}

}  // namespace larkspur::fuzz
