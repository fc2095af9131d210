#include "client/archive/graft.hpp"

#include "client/archive/archive_fixture.hpp"
#include "client/archive/repair.hpp"

namespace larkspur {
namespace {

class GraftTest : public ArchiveTest {
 protected:
  Entry save_card(const std::string& name) {
    return *open_entry(write_source(source / name).value());
  }

  GraftPoint open_point(std::optional<Link> project, const std::string& path) {
    reader.emplace(loop, network);
    return loop.run_task(GraftPoint::open(*reader, std::move(project), "Film", path)).value();
  }

  Result<LinkPath> add_card(std::optional<Link> project, const std::string& path,
                            const Entry& card) {
    return loop.run_task(
        open_point(std::move(project), path).add_entry({loop, network, secret_key}, card));
  }

  std::optional<ArchiveReader> reader;
};

TEST_F(GraftTest, DeepestSourceIsReadableAtDeepestPath) {
  const auto repeat_name = [](size_t count) {
    std::string path;
    while (count-- > 0) path += "d/";
    return path;
  };
  create_file("A/" + repeat_name(kMaxSourceDepth - 1) + "clip", 10);
  const Link link = add_card({}, repeat_name(kMaxProjectPathDepth), save_card("A"))->link;
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(restored.file_count, 1);
}

TEST_F(GraftTest, LabelFreesNameAndCanBeReplayed) {
  create_file("clip.mov", 11);
  const Entry better_clip = save_card("clip.mov");
  create_file("clip.mov", 10);
  const Entry clip = save_card("clip.mov");
  const auto label_clip = [&](const Link& project, bool is_verified) {
    return loop
        .run_task(
            open_point(project, "Day").label_entry({loop, network, secret_key}, clip, is_verified))
        .value();
  };
  const Link added = add_card({}, "Day", clip)->link;
  const LinkPath labeled = label_clip(added, false);
  EXPECT_EQ(labeled.path, "Day/clip (unverified).mov");
  EXPECT_EQ(add_card(labeled.link, "Day", clip)->link, labeled.link);
  EXPECT_EQ(label_clip(labeled.link, false).link, labeled.link);
  EXPECT_EQ(label_clip(labeled.link, true).path, "Day/clip.mov");

  remove_redundancy(labeled.link.record);
  network.chunks.erase(labeled.link.record.chunk.address);
  EXPECT_TRUE(
      loop.run_task(open_point(added, "Day").restore_addition(secret_key, clip, labeled.link))
          .value());
  EXPECT_EQ(add_card(labeled.link, "Day", better_clip).value().path, "Day/clip.mov");
}

TEST_F(GraftTest, RefusesWhatAReaderWouldRefuse) {
  create_file("A/clip", 10);
  Entry card = save_card("A");
  card.spans.front().totals.entry_count = kMaxEntryCount - 1;
  EXPECT_EQ(get_outcome(add_card({}, "", card)), "ok");
  EXPECT_EQ(get_outcome(add_card({}, "Day01", card)), "invalid_manifest");
  card.metadata.mode = 04755;
  EXPECT_EQ(get_outcome(add_card({}, "", card)), "invalid_manifest");
}

TEST_F(GraftTest, RepeatedAdditionStoresTheChunksOnItsPath) {
  for (const char* path : {"A/clip", "B/clip"}) create_file(path, 10);
  const Link first = add_card({}, "Day01", save_card("A"))->link;
  const Link second = add_card(first, "Day02", save_card("B"))->link;
  const Entry card = save_card("A");
  const size_t chunk_count = network.chunks.size();
  for (const Link& link : {first, second}) remove_redundancy(link.record);
  EXPECT_EQ(add_card(second, "Day01", card)->link, second);
  EXPECT_EQ(network.chunks.size(), chunk_count);
}

TEST_F(GraftTest, ReplayedAdditionRestoresRootAndMirror) {
  for (const char* path : {"A/clip", "B/clip", "C/clip"}) create_file(path, 10);
  const Link first = add_card({}, "Day01", save_card("A"))->link;
  const Entry card = save_card("B");
  const Entry other_card = save_card("C");
  const Link second = add_card(first, "Day02", card)->link;
  remove_redundancy(second.record);
  network.chunks.erase(second.record.chunk.address);
  const size_t chunk_count = network.chunks.size();
  const GraftPoint point = open_point(first, "Day02");
  EXPECT_EQ(loop.run_task(point.restore_addition(secret_key, other_card, second)), false);
  EXPECT_EQ(network.chunks.size(), chunk_count);
  EXPECT_EQ(loop.run_task(point.restore_addition(secret_key, card, second)), true);
  EXPECT_EQ(network.chunks.size(), chunk_count + 2);
  EXPECT_TRUE(open_entry(second, "Day02/B/clip"));
}

TEST_F(GraftTest, RecognizesCardThatIsPackedDifferently) {
  for (const char* path : {"A/clip", "B/clip"}) create_file(path, kMiB + 700'000);
  const Link project = write_source(source).value();
  EXPECT_EQ(add_card(project, "", save_card("B"))->path, "B");

  const auto time = std::filesystem::last_write_time(source / "B/clip");
  ASSERT_TRUE(File::open(source / "B/clip", FileAccess::kUpdate)->write_at(kMiB, "other bytes"));
  std::filesystem::last_write_time(source / "B/clip", time);
  EXPECT_EQ(add_card(project, "", save_card("B"))->path, "B (2)");
}

TEST_F(GraftTest, AddsCardWhoseEarlierPackIsLost) {
  for (const char* path : {"A/clip", "B/clip"}) create_file(path, 400'000);
  const Link project = write_source(source).value();
  const Slice piece = open_entry(project, "B/clip")->spans.front().slice;
  ASSERT_NE(piece.chunk.address, project.record.chunk.address);
  remove_redundancy(piece);
  network.chunks.erase(piece.chunk.address);
  EXPECT_EQ(add_card(project, "", save_card("B"))->path, "B (2)");
}

TEST_F(GraftTest, ChunkIsRebuiltFromAnyOfItsStripes) {
  create_file("A/1.mov", 3 * kMiB);
  const Link first = add_card({}, "", save_card("A"))->link;
  const Entry clip = open_entry(first, "A/1.mov").value();
  create_file("A/2.mov", 50 * kMiB);
  const Link project = add_card(first, "", save_card("A"))->link;
  const std::set<ChunkAddress> addresses(network.store_order.begin(), network.store_order.end());
  for (const char* path : {"", "A"}) {
    // The parity of the small stripe can be rebuilt only after the large one has supplied the data.
    remove_redundancy(clip.spans[0].slice);
    for (const size_t index : {0, 1}) network.chunks.erase(clip.spans[index].slice.chunk.address);
    std::set<ChunkAddress> missing = addresses;
    std::erase_if(missing, [&](const auto& address) { return network.chunks.contains(address); });
    ASSERT_EQ(missing.size(), 3);
    EXPECT_THAT(
        loop.run_task(restore_missing_chunks(loop, network, {project, path}, missing)).value(),
        testing::IsEmpty());
    EXPECT_EQ(network.chunks.size(), addresses.size());
  }
}

}  // namespace
}  // namespace larkspur
