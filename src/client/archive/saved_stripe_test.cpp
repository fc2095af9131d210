#include "client/archive/archive_fixture.hpp"
#include "client/archive/tree_writer.hpp"

namespace larkspur {
namespace {

class MemoryStripes final : public StripeLog {
 public:
  void record_stripe(const SavedStripe& stripe) override {
    if (stripes.insert_or_assign(stripe.plan_ids[0], stripe).second)
      ids.push_back(stripe.plan_ids[0]);
  }
  bool contains_stripe(uint64_t plan_id) const override { return stripes.contains(plan_id); }
  Task<std::optional<SavedStripe>> read_stripe(uint64_t plan_id) override {
    co_return stripes.at(plan_id);
  }
  void adopt_stripe() override {}

  std::map<uint64_t, SavedStripe> stripes;
  std::vector<uint64_t> ids;
};

// Each file is a pack anchor, and so a small chunk of its own.
class SavedStripeTest : public ArchiveTest {
 protected:
  static constexpr size_t kFileSize = 64 * kKiB;

  SavedStripeTest() {
    while (!is_pack_anchor(name, kFileSize)) name = std::to_string(random());
    for (uint64_t version = 0; version < 350; ++version) versions.push_back(version);
  }

  Task<Result<PayloadBuffer>> read_pieces(std::vector<FilePiece> pieces, uint32_t size) {
    ++read_count;
    PayloadBuffer buffer(size);
    std::ranges::fill(buffer.get_span(), 0);
    encode_big_endian(pieces.at(0).version_id).copy(buffer.get_span().data(), size);
    co_return buffer;
  }

  Task<Result<Link>> add_files(TreeWriter& writer) {
    co_await writer.add_entry({.name = "root", .type = EntryType::kDirectory}, 0, 0, nullptr);
    for (size_t index = 0; index < versions.size(); ++index) {
      co_await writer.add_entry(
          {.name = fmt::format("{:04}", index), .type = EntryType::kDirectory}, 1, 0, nullptr);
      co_await writer.add_entry({.name = name}, 2, kFileSize, nullptr, versions[index]);
    }
    co_await writer.finish_content();
    co_return co_await writer.finish_manifest();
  }

  Link write_files(StripeLog* log) {
    read_count = 0;
    TreeWriter writer({.loop = loop, .sink = network, .secret_key = secret_key, .stripe_log = log},
                      std::bind_front(&SavedStripeTest::read_pieces, this));
    return loop.run_task(writer.run_task(add_files(writer))).value();
  }

  // Returns the number of chunks that were read.
  size_t resume_upload() {
    const Link expected = write_files(nullptr);
    EXPECT_TRUE(write_files(&stripes) == expected);
    return read_count;
  }

  std::string name = "clip";
  std::vector<uint64_t> versions;  // Equal ones have equal content.
  MemoryStripes stripes;
  size_t read_count = 0;
};

TEST_F(SavedStripeTest, ReadsOnlyAbsentAndChangedStripes) {
  EXPECT_EQ(resume_upload(), 350);
  EXPECT_EQ(resume_upload(), 0);
  stripes.stripes.erase(stripes.ids.at(0));
  EXPECT_EQ(resume_upload(), kStripeDataCount);
  versions[kStripeDataCount - 1] = 1000;
  EXPECT_EQ(resume_upload(), kStripeDataCount);
  versions.push_back(1001);
  EXPECT_EQ(resume_upload(), 351 - kStripeDataCount);
  versions.resize(250);
  EXPECT_EQ(resume_upload(), 250 - kStripeDataCount);
}

TEST_F(SavedStripeTest, LinkIsThatOfAnUninterruptedUploadAfterAnyEdit) {
  resume_upload();
  for (int round = 0; round < 12; ++round) {
    const auto position = versions.begin() + static_cast<ptrdiff_t>(1 + random() % 300);
    if (round % 3 == 0) {
      versions.insert(position, *(position - 1));
    } else if (round % 3 == 1) {
      *position = *(position - 1);
    } else {
      versions.erase(position);
    }
    resume_upload();
  }
  EXPECT_EQ(resume_upload(), 0);
}

}  // namespace
}  // namespace larkspur
