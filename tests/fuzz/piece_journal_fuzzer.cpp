// The journal of an interrupted restore.

#include "client/archive/piece_journal.hpp"
#include "fuzz_target.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() { return {std::string(3 * Digest::kSize, 'r')}; }

bool run_input(std::string_view input) {
  const TemporaryDirectory directory("/dev/shm");
  const std::filesystem::path path = directory.get_path() / "journal";
  write_file(path, input, Overwrite::kNo).value();
  const File file = File::open(path, FileAccess::kUpdate).value();
  const Slice piece{.length = 5};
  PieceJournal interrupted;
  interrupted.load_records(file).value();
  interrupted.add_piece(piece, "right");
  interrupted.write_records(file).value();
  PieceJournal resumed;
  resumed.load_records(file).value();
  check_invariant(resumed.contains(piece, "right"), "a record after damaged ones is found");
  return true;
}

}  // namespace larkspur::fuzz
