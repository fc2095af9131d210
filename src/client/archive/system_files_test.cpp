#include "client/archive/archive_fixture.hpp"
#include "client/archive/compare.hpp"
#include "client/archive/graft.hpp"
#include "client/archive/same_content.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

class SystemFilesTest : public ArchiveTest {
 protected:
  SystemFilesTest() { create_file("Clips/a.mov", 10); }

  SourceSnapshot scan_source(const std::vector<std::string>& excluded = {}) {
    return loop.run_task(SourceSnapshot::scan_tree(loop, source, PathPatterns(excluded))).value();
  }

  uint64_t count_differences(const Link& link) {
    const SourceSnapshot snapshot = scan_source();
    return loop.run_task(compare_tree(reader, *open_entry(link), snapshot, [](uint64_t) {}, {}))
        .value()
        .count;
  }

  bool is_same_card(const Link& earlier, const Link& later) {
    return loop.run_task(has_same_content(reader, *open_entry(earlier), *open_entry(later)))
        .value();
  }

  ArchiveReader reader{loop, network};
};

TEST_F(SystemFilesTest, MetadataChangesNeitherASnapshotNorAnUpload) {
  const Link earlier = write_source(source).value();
  const SourceSnapshot snapshot = scan_source();
  const std::array paths = {".DS_Store",
                            "Clips/.DS_Store",
                            "Clips/._a.mov",
                            "._.",
                            "Clips/Thumbs.db",
                            "desktop.ini",
                            ".fseventsd/log",
                            ".Spotlight-V100/Store-V2/store.db",
                            ".TemporaryItems/folders.501/a",
                            "System Volume Information/WPSettings.dat"};
  for (const char* path : paths) create_file(path, 4096);
  fs::last_write_time(source / "Clips", fs::file_time_type::clock::now() + 1h);

  const Link later = loop.run_task(write_tree({loop, network, secret_key}, snapshot)).value();
  EXPECT_EQ(open_entry(later)->get_totals(), (Totals{10, 2}));
  EXPECT_TRUE(is_same_card(earlier, later));
  EXPECT_EQ(count_differences(earlier), 0);
  EXPECT_EQ(scan_source().get_findings().system_metadata.size(), paths.size());
}

TEST_F(SystemFilesTest, WhateverCanBeFootageIsSaved) {
  for (const auto& [path, size] : std::initializer_list<std::pair<std::string, size_t>>{
           {".Trashes/501/b.mov", 10},
           {"$RECYCLE.BIN/b.mov", 10},
           {"lost+found/#12", 10},
           {"FOUND.000/FILE0000.CHK", 10},
           {"Clips/._a.mov", 4097},
           {"._notes", 10},
           {".DS_Store/b.mov", 10},
           {".fseventsd", 10},
           {"Clips/.fseventsd/b.mov", kMiB},
           {".Spotlight-V100/b.mov", kMiB},
           {"System Volume Information/A002/b.mov", kMiB},
           {".TemporaryItems/recording.mov", kMiB}}) {
    SCOPED_TRACE(path);
    const Link earlier = write_source(source).value();
    const SourceSnapshot snapshot = scan_source();
    const std::string content = create_file(path, size);
    EXPECT_EQ(get_outcome(loop.run_task(snapshot.check_unchanged(loop))), "source_changed");
    EXPECT_GT(count_differences(earlier), 0);
    const Link later = write_source(source).value();
    EXPECT_FALSE(is_same_card(earlier, later));
    EXPECT_TRUE(read_range(later, path, 0, size).value() == content);
  }
}

TEST_F(SystemFilesTest, IndexesAndLogsOfTheSystemHaveNoSizeLimit) {
  create_file(".Spotlight-V100/Store-V2/store.db", kMiB);
  create_file(".fseventsd/00000000009a3f1c", kMiB);
  const SourceSnapshot snapshot = scan_source();
  EXPECT_EQ(snapshot.get_size(), 10);
  ASSERT_EQ(snapshot.get_findings().system_metadata.size(), 2);
  EXPECT_EQ(snapshot.get_findings().system_metadata.front().size, kMiB);
}

TEST_F(SystemFilesTest, UploadThatContainsMetadataEqualsItsSource) {
  const Link link = write_source(source).value();
  Link old_link = link;
  create_file(".DS_Store", 10);
  create_file(".fseventsd/log", 10);
  for (const char* name : {".DS_Store", ".fseventsd"}) {
    const Entry entry = open_entry(write_source(source / name).value()).value();
    const GraftPoint point =
        loop.run_task(GraftPoint::open(reader, old_link, "source", "")).value();
    old_link = loop.run_task(point.add_entry({loop, network, secret_key}, entry))->link;
  }
  create_file(".DS_Store", 20);
  EXPECT_EQ(open_entry(old_link)->get_totals().size, 30);
  EXPECT_EQ(count_differences(old_link), 0);
  EXPECT_TRUE(is_same_card(old_link, link));
}

TEST_F(SystemFilesTest, DirectoryChangesOnlyWithTheEntriesThatAreSaved) {
  const SourceSnapshot snapshot = scan_source({"*.tmp"});
  create_file("Clips/render.tmp", 10);
  EXPECT_EQ(get_outcome(loop.run_task(snapshot.check_unchanged(loop))), "ok");
  fs::remove(source / "Clips/a.mov");
  EXPECT_EQ(get_outcome(loop.run_task(snapshot.check_unchanged(loop))), "source_changed");
}

}  // namespace
}  // namespace larkspur
