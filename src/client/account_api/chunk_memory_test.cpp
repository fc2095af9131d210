#include "client/account_api/account_fixture.hpp"
#include "client/source_upload/stream_sink.hpp"

namespace larkspur {
namespace {

using ChunkMemoryTest = AccountTest;

TEST_F(ChunkMemoryTest, OtherVariantReplacesTheFirst) {
  const std::string bytes = world.get_random().generate_bytes(1000);
  const ChunkAddress address = compute_chunk_address(bytes);
  const auto job = laptop.account->create_job();
  const auto log = world.run_task(StreamSink::open(*job, "film", "clip", {})).value()->get_log();
  StreamSink sink(*job, {.is_abandoned = std::bind_front(std::equal_to(), address)}, log, {});

  auto resource = std::make_shared<int>();
  const std::weak_ptr<int> first_variant = resource;
  Payload chunk = Payload::copy_from(bytes).attach_resource(std::move(resource));
  std::optional<bool> is_released;
  const auto reference =
      world.run_task(sink.store_chunk(address, std::move(chunk), [&](const ChunkReference&) {
        is_released = first_variant.expired();
      }));

  ASSERT_TRUE(is_success(reference));
  EXPECT_EQ(reference->variant, 1);
  EXPECT_EQ(is_released, true);
}

}  // namespace
}  // namespace larkspur
