#pragma once

#include <filesystem>

#include "client/archive/range_reader.hpp"
#include "client/s3/byte_source.hpp"
#include "client/s3/hasher.hpp"
#include "client/s3/spool_space.hpp"
#include "common/core/file.hpp"
#include "wire/s3.pb.h"

// The bytes of one part of a multipart upload, which are in a file or on the network.
namespace larkspur::s3 {

struct Part {
  uint32_t number = 0;
  wire::SpooledPart record{};
  SpoolSpace::Reservation space{};
};

// Writes `source` durably to the new file `path`, and sets the size and the CRC of the result.
Task<Outcome<wire::SpooledPart>> write_part_file(EventLoop& loop, std::filesystem::path path,
                                                 ByteSource source);

class PartReader {
 public:
  PartReader(ArchiveReader& reader, const std::filesystem::path& directory, const Part& part);

  // A ByteSource. It fails with kInvalidPart if the bytes are not those that were received.
  Task<Outcome<Payload>> read_next();

 private:
  EventLoop& loop_;
  std::filesystem::path path_;
  uint32_t number_;
  uint64_t size_;
  std::string expected_crc_;
  std::optional<RangeReader> stored_bytes_;
  uint64_t offset_ = 0;
  std::shared_ptr<Hasher> crc_ = Hasher::create("crc32");
};

}  // namespace larkspur::s3
