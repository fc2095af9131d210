// The records of a multipart upload and of its part, with a valid checksum.

#include <fstream>

#include "client/s3/spool_directory.hpp"
#include "common/core/hash.hpp"
#include "fuzz_target.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur::fuzz {

constexpr std::string_view kSeparator = "<part>";

std::vector<std::string> generate_seeds() {
  wire::SpooledUpload upload;
  upload.set_format_version(1);
  upload.set_bucket("film");
  upload.set_key("clip.mov");
  upload.mutable_attributes()->add_headers()->set_name("content-type");
  wire::SpooledPart part;
  part.set_size(1);
  part.set_file_name("a.part");
  part.add_pieces()->set_address(Digest().to_bytes());
  return {upload.SerializeAsString().append(kSeparator) + part.SerializeAsString()};
}

bool run_input(std::string_view input) {
  const TemporaryDirectory directory;
  const auto write_record = [&](const char* name, std::string_view bytes) {
    std::ofstream(directory.get_path() / name, std::ios::binary)
        << compute_sha256({bytes}).get_view() << bytes;
  };
  const std::string_view upload = input.substr(0, input.find(kSeparator));
  write_record("upload", upload);
  write_record("1", input.substr(std::min(input.size(), upload.size() + kSeparator.size())));
  write_record("a.part", "");
  const auto content = s3::SpoolDirectory{directory.get_path()}.load_content();
  if (!content) return false;
  const bool is_named = content->parts.contains(1) && content->parts.at(1).file_name() == "a.part";
  check_invariant(exists(directory.get_path() / "a.part") == is_named,
                  "a part's file stays exactly if a record names it");
  return is_named;
}

}  // namespace larkspur::fuzz
