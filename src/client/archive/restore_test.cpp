#include "client/archive/restore.hpp"

#include <sys/stat.h>

#include "client/archive/archive_fixture.hpp"
#include "client/archive/chunk_list.hpp"
#include "client/archive/compare.hpp"
#include "common/core/async.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

std::string describe_path(const fs::path& path) {
  struct stat status{};
  EXPECT_EQ(lstat(path.c_str(), &status), 0);
  std::string content;
  if (S_ISLNK(status.st_mode)) content = fs::read_symlink(path);
  if (S_ISREG(status.st_mode)) content = compute_sha256({*read_file(path, kGiB)}).to_hex();
  return fmt::format("{:o} {}.{} {}", status.st_mode, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                     content);
}

std::map<std::string, std::string> describe_tree(const fs::path& root) {
  std::map<std::string, std::string> tree = {{"", describe_path(root)}};
  for (const fs::path& path : fs::recursive_directory_iterator(root)) {
    tree[path.lexically_relative(root)] = describe_path(path);
  }
  return tree;
}

std::vector<std::string> list_paths(const FailureList& failures) {
  std::vector<std::string> paths;
  paths.reserve(failures.listed.size());
  for (const PathFailure& failure : failures.listed) paths.push_back(failure.path);
  std::ranges::sort(paths);
  return paths;
}

Task<> wait_if(bool should_wait, Condition& condition) {
  if (should_wait) co_await condition.wait();
}

class RestoreTest : public ArchiveTest {
 protected:
  auto remove_piece(const Link& link, const std::string& path, size_t index) {
    const Slice slice = open_entry(link, path)->spans.at(index).slice;
    remove_redundancy(slice);
    return network.chunks.extract(slice.chunk.address);
  }

  std::vector<std::string> list_differences(const Link& link) {
    ArchiveReader reader(loop, network);
    const SourceSnapshot snapshot = loop.run_task(SourceSnapshot::scan_tree(loop, source)).value();
    return list_paths(
        loop.run_task(compare_tree(reader, *open_entry(link), snapshot, [](uint64_t) {}, {}))
            .value());
  }

  void flip_byte(const fs::path& path, uint64_t offset) {
    const File file = File::open(path, FileAccess::kUpdate).value();
    char byte = 0;
    ASSERT_TRUE(file.read_at(offset, {&byte, 1}));
    ASSERT_TRUE(file.write_at(offset, std::string(1, static_cast<char>(~byte))));
  }
};

TEST_F(RestoreTest, RestoresEveryKindOfEntry) {
  for (const char* name : {"caf\xe9 \xff", "line\nbreak", "-dash", "a/b/c", "a.b", "a b/c"}) {
    create_file(name, 100);
  }
  create_file(std::string(255, 'n'), 0);
  create_file("clip", 17 * kMiB + 1);
  fs::create_directory(source / "empty");
  fs::create_symlink("/nonexistent", source / "dangling");
  fs::create_symlink("a", source / "directory-link");
  fs::permissions(source / "clip", fs::perms{0450});
  fs::last_write_time(source / "-dash", fs::file_time_type::clock::now() - 80 * 365 * 24h);
  const Link link = write_source(source).value();
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(describe_tree(output), describe_tree(source));
  EXPECT_THAT(list_differences(link), ElementsAre());
}

TEST_F(RestoreTest, FetchesEachPackOnceAndConcurrently) {
  for (int index = 0; index < 500; ++index) create_file(std::to_string(index), 40'000);
  const Link link = write_source(source).value();
  const TimePoint start_time = loop.get_time();
  ASSERT_TRUE(restore(link));
  EXPECT_EQ(network.fetch_count, network.chunks.size() - 2) << "all but parity and mirror";
  EXPECT_EQ(loop.get_time() - start_time, 2 * MemoryChunks::kFetchDelay);
}

TEST_F(RestoreTest, NeverOverwrites) {
  create_file("clip", 10);
  const Link tree = write_source(source).value();
  const Link file = write_source(source / "clip").value();
  ASSERT_TRUE(restore(tree));
  EXPECT_EQ(get_outcome(restore(tree)), "already_exists");
  EXPECT_EQ(get_outcome(restore(file)), "already_exists");
  fs::remove_all(output);
  fs::create_symlink("absent", output);
  EXPECT_EQ(get_outcome(restore(file)), "already_exists");
}

TEST_F(RestoreTest, RestoresOtherFilesAndResumes) {
  create_file("a", 2 * kMiB);
  create_file("b", 3 * kMiB);
  create_file("c/d", 10);
  fs::create_symlink("a", source / "link");
  const Link link = write_source(source).value();
  auto chunk = remove_piece(link, "b", 1);
  EXPECT_THAT(list_paths(restore(link).value()), ElementsAre("b"));
  EXPECT_FALSE(fs::exists(output / "b"));
  EXPECT_EQ(describe_path(output / "c/d"), describe_path(source / "c/d"));

  network.chunks.insert(std::move(chunk));
  network.fetch_count = 0;
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(network.fetch_count, 2);
  EXPECT_EQ(describe_tree(output), describe_tree(source));
}

TEST_F(RestoreTest, ResumesPartialFileOfEarlierRelease) {
  create_file("clip", 3 * kMiB);
  const Link link = write_source(source).value();
  const auto compute_hash = [](std::string_view text) {
    return compute_sha256({text}).to_hex().substr(0, 32);
  };
  const std::string name = compute_hash("clip");
  const fs::path parent =
      output / (".larkspur-partial-" + compute_hash(link.to_text())) / name.substr(0, 1);
  fs::create_directories(parent);
  fs::copy_file(source / "clip", parent / name);
  flip_byte(parent / name, kMiB);
  network.fetch_count = 0;
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(network.fetch_count, 2);
  EXPECT_EQ(describe_tree(output), describe_tree(source));
}

TEST_F(RestoreTest, RefetchesDamagedPartOfPartialFile) {
  create_file("clip", 3 * kMiB + 5);
  const Link link = write_source(source / "clip").value();
  auto chunk = remove_piece(link, "", 2);
  EXPECT_EQ(restore(link).value().count, 1);
  EXPECT_FALSE(fs::exists(output));
  for (const fs::path& path : fs::directory_iterator(directory.get_path())) {
    if (path == source) continue;
    flip_byte(path, 100);
    fs::resize_file(path, 5 * kMiB);
  }
  network.chunks.insert(std::move(chunk));
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(describe_path(output), describe_path(source / "clip"));
  EXPECT_EQ(std::distance(fs::directory_iterator(directory.get_path()), {}), 2);
}

TEST_F(RestoreTest, ResumeKeepsChangedFileAndFollowsNoLink) {
  create_file("edited", 10);
  create_file("replaced/clip", kMiB);
  const Link link = write_source(source).value();
  auto chunk = remove_piece(link, "replaced/clip", 0);
  ASSERT_EQ(restore(link).value().count, 1);
  network.chunks.insert(std::move(chunk));
  std::ofstream(output / "edited") << "edit";
  const fs::path outside = directory.get_path() / "outside";
  fs::create_directory(outside);
  fs::remove(output / "replaced");
  fs::create_symlink(outside, output / "replaced");

  EXPECT_THAT(list_paths(restore(link).value()), ElementsAre("edited", "replaced"));
  EXPECT_EQ(read_file(output / "edited", kKiB), "edit");
  EXPECT_TRUE(fs::is_empty(outside));
}

TEST_F(RestoreTest, ResumeRefusesZerosOfTheRightSizeAndTime) {
  create_file("large", 2 * kMiB);
  create_file("missing", kMiB);
  for (const char* name : {"packed", "sound"}) create_file(name, 100);
  const Link link = write_source(source).value();
  auto chunk = remove_piece(link, "missing", 0);
  ASSERT_EQ(restore(link).value().count, 1);
  network.chunks.insert(std::move(chunk));
  for (const char* name : {"large", "packed"}) {
    fs::resize_file(output / name, 0);
    fs::resize_file(output / name, fs::file_size(source / name));
    fs::last_write_time(output / name, fs::last_write_time(source / name));
  }
  EXPECT_THAT(list_paths(restore(link).value()), ElementsAre("large", "packed"));
}

TEST_F(RestoreTest, ResumeChecksPackedFilesWithoutFetchingThem) {
  for (int index = 0; index < 100; ++index) create_file(std::to_string(index), 40'000);
  create_file("missing", kMiB);
  const Link link = write_source(source).value();
  auto chunk = remove_piece(link, "missing", 0);
  ASSERT_EQ(restore(link).value().count, 1);
  network.chunks.insert(std::move(chunk));
  network.fetch_count = 0;
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(network.fetch_count, 2);
  EXPECT_EQ(restored.existing_file_count, 100);
}

TEST_F(RestoreTest, ResumeOverwritesDamageInsideAHole) {
  create_file("clip", kMiB);
  fs::resize_file(source / "clip", 3 * kMiB + 5);
  const Link link = write_source(source / "clip").value();
  auto chunk = remove_piece(link, "", 0);
  ASSERT_EQ(restore(link).value().count, 1);
  for (const fs::path& path : fs::directory_iterator(directory.get_path())) {
    if (path != source) flip_byte(path, 2 * kMiB);
  }
  network.chunks.insert(std::move(chunk));
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(describe_path(output), describe_path(source / "clip"));
}

TEST_F(RestoreTest, IncludesMatchingPathsAndUpdatesWithTheRest) {
  for (const char* name : {"a/b/1.mov", "a/b/1.xml", "a/c/2.xml", "d/3.mov", "e.xml"})
    create_file(name, 10);
  const Link link = write_source(source).value();
  EXPECT_EQ(get_outcome(restore(link, {.included = PathPatterns({"*.MOV"})})), "not_found");
  EXPECT_EQ(restore(link, {.included = PathPatterns({"*.mov"})}).value().count, 0);
  using testing::Key;
  EXPECT_THAT(describe_tree(output), ElementsAre(Key(""), Key("a"), Key("a/b"), Key("a/b/1.mov"),
                                                 Key("d"), Key("d/3.mov")));

  EXPECT_EQ(get_outcome(restore(link)), "already_exists");
  EXPECT_EQ(restore(link, {.is_update = true}).value().count, 0);
  EXPECT_EQ(describe_tree(output), describe_tree(source));
  EXPECT_EQ(std::pair(restored.file_count, restored.existing_file_count), std::pair(5UL, 2UL));
}

TEST_F(RestoreTest, UpdateKeepsEveryExistingEntry) {
  for (const char* name : {"blocked/a/1.mov", "edited.mov", "new.mov"}) create_file(name, 4);
  const Link link = write_source(source).value();
  fs::create_directory(output);
  for (const char* name : {"blocked", "edited.mov", "own"}) std::ofstream(output / name) << "mine";
  const RestoreOptions options{.is_update = true, .included = PathPatterns({"*.mov"})};
  EXPECT_THAT(list_paths(restore(link, options).value()), ElementsAre("blocked", "edited.mov"));
  for (const char* name : {"blocked", "edited.mov", "own"})
    EXPECT_EQ(read_file(output / name, kKiB), "mine");
  EXPECT_EQ(describe_path(output / "new.mov"), describe_path(source / "new.mov"));
}

TEST_F(RestoreTest, ContinuesBehindMissingManifestChunk) {
  for (int index = 0; index < 1500; ++index) create_file(fmt::format("big/{:0>200}", index), 0);
  create_file("small", 10);
  const Link link = write_source(source).value();
  const ChunkAddress address = remove_piece(link, "big", 0).key();
  EXPECT_THAT(list_paths(restore(link).value()), ElementsAre("big"));
  EXPECT_TRUE(fs::exists(output / "small"));
  const ChunkList chunks = loop.run_task(list_chunks(loop, network, {link, ""})).value();
  EXPECT_TRUE(chunks.manifest_error);
  EXPECT_THAT(chunks.addresses, testing::Contains(address));
}

TEST_F(RestoreTest, ComparisonFindsEveryKindOfDifference) {
  for (const char* name : {"grown", "packed", "removed", "retyped", "same"}) create_file(name, 10);
  create_file("clip", 2 * kMiB);
  fs::create_symlink("same", source / "link");
  const Link link = write_source(source).value();
  create_file("added", 0);
  create_file("grown", 11);
  flip_byte(source / "clip", kMiB + 1);
  flip_byte(source / "packed", 9);
  for (const char* name : {"removed", "retyped", "link"}) fs::remove(source / name);
  fs::create_directory(source / "retyped");
  fs::create_symlink("clip", source / "link");
  EXPECT_THAT(list_differences(link),
              ElementsAre("added", "clip", "grown", "link", "packed", "removed", "retyped"));
}

TEST_F(RestoreTest, ComparisonEndsAtAnErrorWhileOtherPiecesWait) {
  create_file("a", 2 * kMiB);
  for (const char* name : {"b", "c"}) create_file(name, 10);
  const Link link = write_source(source).value();
  remove_piece(link, "b", 0);
  const SourceSnapshot snapshot = loop.run_task(SourceSnapshot::scan_tree(loop, source)).value();
  Condition never_notified(loop);
  const auto visit_piece = [&](const SourceEntry& file, uint64_t /*offset*/,
                               const Payload& /*bytes*/) {
    return wait_if(file.size > kMiB, never_notified);
  };
  ArchiveReader reader(loop, network);
  auto comparison =
      compare_tree(reader, *open_entry(link), snapshot, [](uint64_t) {}, {}, visit_piece);
  EXPECT_EQ(get_outcome(loop.run_task(run_with_timeout(loop, 1h, std::move(comparison)))),
            "unavailable");
}

TEST_F(RestoreTest, RemovedPartialFileGetsNoName) {
  create_file("clip", 4 * kMiB);
  for (const fs::path& path : {source, source / "clip"}) {
    const Link link = write_source(path).value();
    bool is_removed = false;
    const auto remove_partial_file = [&](uint64_t /*byte_count*/) {
      for (const auto& entry : fs::recursive_directory_iterator(directory.get_path())) {
        if (!is_removed && entry.path().string().contains(".larkspur-partial-") &&
            entry.is_regular_file() && entry.file_size() >= kMiB) {
          is_removed = fs::remove(entry);
        }
      }
    };
    const Result<FailureList> failures = restore(link, {.on_progress = remove_partial_file});
    ASSERT_TRUE(is_removed);
    EXPECT_TRUE(!failures || failures->count == 1);
    const fs::path clip = path == source ? output / "clip" : output;
    EXPECT_FALSE(fs::exists(clip));
    EXPECT_EQ(restore(link).value().count, 0);
    EXPECT_EQ(describe_path(clip), describe_path(source / "clip"));
    fs::remove_all(output);
  }
}

TEST_F(RestoreTest, OnlyTheSameArgumentResumesUnderAnotherLink) {
  create_file("a", 9 * kMiB);
  create_file("empty", 0);
  const Link link = write_source(source).value();
  create_file("b", kMiB);
  const Link grown = write_source(source).value();
  auto chunk = remove_piece(link, "a", 4);
  ASSERT_EQ(restore(link, {.argument = "Film"}).value().count, 1);
  network.chunks.insert(std::move(chunk));
  EXPECT_EQ(get_outcome(restore(grown, {.argument = "Other"})), "already_exists");
  network.fetch_count = 0;
  EXPECT_EQ(restore(grown, {.argument = "Film"}).value().count, 0);
  EXPECT_EQ(network.fetch_count, 3);
  EXPECT_EQ(describe_tree(output), describe_tree(source));
}

TEST_F(RestoreTest, OtherLinkLeavesUnfinishedRestoreResumable) {
  create_file("A/clip", 9 * kMiB);
  create_file("B/sound", 10);
  const Link link = write_source(source / "A").value();
  const Link other_link = write_source(source / "B").value();
  auto chunk = remove_piece(link, "clip", 4);
  ASSERT_EQ(restore(link).value().count, 1);
  network.chunks.insert(std::move(chunk));
  EXPECT_EQ(get_outcome(restore(other_link)), "already_exists");
  EXPECT_EQ(restore(other_link, {.is_update = true}).value().count, 0);
  EXPECT_EQ(restored.warnings.size(), 1);
  EXPECT_EQ(get_outcome(restore(other_link)), "already_exists");
  network.fetch_count = 0;
  EXPECT_EQ(restore(link).value().count, 0);
  EXPECT_EQ(network.fetch_count, 2);
  EXPECT_FALSE(fs::exists(output / ".larkspur-partial-tree"));
}

TEST_F(RestoreTest, SymbolicLinkFollowsRenamedTarget) {
  const std::string target = "../.larkspur-partial-tree/clip";
  create_file(".larkspur-partial-tree/clip", 10);
  fs::create_directory(source / "selects");
  fs::create_symlink(target, source / "selects/internal");
  fs::create_symlink(target, source / "external");
  const Link link = write_source(source).value();
  for (const bool is_update : {false, true}) {
    EXPECT_EQ(restore(link, {.is_update = is_update}).value().count, 0);
    EXPECT_TRUE(fs::is_regular_file(output / "selects/internal"));
    EXPECT_EQ(fs::read_symlink(output / "external"), target);
  }
}

TEST_F(RestoreTest, LinkTargetChangesOnlyInNamesOfEntries) {
  const std::string name = ".larkspur-partial-tree";
  create_file("day/card/" + name + "/clip", 10);
  fs::create_symlink("day/card", source / "alias");
  fs::create_symlink("alias/../card//" + name + "/clip", source / "indirect");
  fs::create_symlink("/", source / "outside");
  fs::create_symlink("loop", source / "loop");
  const std::vector<std::string> targets = {name, "outside/" + name, "loop/" + name,
                                            "day/" + std::string(300, 'z') + "/"};
  for (size_t index = 0; index < targets.size(); ++index)
    fs::create_symlink(targets[index], source / std::to_string(index));
  EXPECT_EQ(restore(write_source(source).value()).value().count, 0);
  EXPECT_TRUE(fs::is_regular_file(output / "indirect"));
  for (size_t index = 0; index < targets.size(); ++index)
    EXPECT_EQ(fs::read_symlink(output / std::to_string(index)).string(), targets[index]);
}

TEST_F(RestoreTest, SelectionCompletesOnlyItsOwnRestore) {
  for (const char* name : {"a", "b"}) create_file(name, 10);
  const Link link = write_source(source).value();
  const auto restore_selection = [&](const std::vector<std::string>& names, bool is_finished) {
    EXPECT_TRUE(
        restore(link, {.is_update = true,
                       .included = PathPatterns(names),
                       .selection = {names.begin(), names.end()},
                       .on_files_restored = std::bind_front(
                           [](bool result) -> Task<bool> { co_return result; }, is_finished)}));
    return !fs::exists(output / ".larkspur-partial-tree");
  };
  EXPECT_FALSE(restore_selection({"a"}, false));
  EXPECT_FALSE(restore_selection({"b"}, true));
  EXPECT_TRUE(restore_selection({"a"}, true));
  EXPECT_FALSE(restore_selection({"a"}, false));
  EXPECT_TRUE(restore_selection({}, true));
}

TEST_F(RestoreTest, UnfinishedLastStepResumesAndProtectsDirectories) {
  create_file("clips/a", 10);
  for (const fs::path& path : {source, source / "clips"}) fs::permissions(path, fs::perms{0555});
  const Link link = write_source(source).value();
  ASSERT_TRUE(restore(link, {.on_files_restored = []() -> Task<bool> { co_return false; }}));
  EXPECT_EQ(fs::status(output / "clips").permissions(), fs::perms{0755});
  for (const bool is_update : {false, true}) {
    EXPECT_EQ(restore(link, {.is_update = is_update}).value().count, 0);
    EXPECT_EQ(describe_tree(output), describe_tree(source));
  }
  for (const fs::path& path : {source, source / "clips", output, output / "clips"}) {
    fs::permissions(path, fs::perms{0755});
  }
}

TEST_F(RestoreTest, UploadMayContainAStagingDirectory) {
  const std::string bytes = create_file(".larkspur-partial-tree/journal", 10);
  EXPECT_EQ(restore(write_source(source).value()).value().count, 0);
  EXPECT_EQ(read_file(output / "%2Elarkspur-partial-tree/journal", kKiB), bytes);
}

}  // namespace
}  // namespace larkspur
