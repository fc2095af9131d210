// Chains of undos, in which a later undo has given a number to an entry that an earlier edit names.

#include "client/account_api/account_fixture.hpp"
#include "client/archive/tree_editor.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr size_t kClipSize = 1000;

class UndoChainTest : public AccountTest {
 protected:
  // Both files of the card have the size kClipSize + `card_index`.
  void add_card(const std::string& name, size_t card_index, const std::string& project_path) {
    const std::string card = write_card(name, card_index, kClipSize + card_index);
    const auto time = std::filesystem::last_write_time(card);
    std::ofstream(card + "/notes.txt") << std::string(kClipSize + card_index, 'x');
    for (const std::string& path : {card + "/notes.txt", card})
      std::filesystem::last_write_time(path, time);
    put_sources(laptop, {.paths = {card}, .project_path = project_path}).result.value();
  }

  std::vector<std::pair<std::string, Entry>> list_entries() {
    const auto job = laptop.account->create_job();
    TreeCursor cursor(job->get_reader(),
                      world.run_task(laptop.account->open_location(*job, "Film")).value());
    std::vector<std::pair<std::string, Entry>> entries;
    while (const auto item = world.run_task(cursor.read_next()).value())
      if (!item->path.empty()) entries.emplace_back(item->path, item->entry);
    return entries;
  }

  // Returns the directory of each card, by its index, and expects that it has just its two files.
  std::map<size_t, std::string> list_whole_cards() {
    std::map<size_t, std::vector<std::string>> paths;
    for (const auto& [path, entry] : list_entries()) {
      if (entry.metadata.type != EntryType::kDirectory)
        paths[entry.get_totals().size - kClipSize].push_back(path);
    }
    std::map<size_t, std::string> directories;
    for (const auto& [card_index, files] : paths) {
      const std::string directory = files.back().substr(0, files.back().rfind('/'));
      EXPECT_THAT(files, ElementsAre(directory + "/CLIPS/clip.mov", directory + "/notes.txt"))
          << "card " << card_index;
      directories[card_index] = directory;
    }
    return directories;
  }

  bool move_entry(const std::string& path, const std::string& new_path) {
    return run_job(laptop, &Account::move_entry, "Film/" + path, "Film/" + new_path).has_value();
  }
  bool remove_entry(const std::string& path) {
    return run_job(laptop, &Account::remove_entry, "Film/" + path).has_value();
  }
  void undo_edits(int count) {
    for (int index = 0; index < count; ++index)
      EXPECT_TRUE(is_success(run_job(laptop, &Account::undo_edit, "Film")));
  }
};

TEST_F(UndoChainTest, UndoOfMoveTakesNoLaterCardOfItsName) {
  add_card("C", 0, "Film");
  ASSERT_TRUE(move_entry("C", "A") && remove_entry("A"));
  add_card("A", 1, "Film");
  undo_edits(2);
  EXPECT_THAT(list_whole_cards(), ElementsAre(Pair(0, "C"), Pair(1, "A")));
}

TEST_F(UndoChainTest, UndoOfMoveWithinNumberedCardLeavesNoCopy) {
  add_card("A", 0, "Film");
  ASSERT_TRUE(move_entry("A/CLIPS", "A/New/Takes") && remove_entry("A"));
  add_card("A", 1, "Film");
  undo_edits(2);
  EXPECT_THAT(list_whole_cards(), ElementsAre(Pair(0, "A (2)"), Pair(1, "A")));
  EXPECT_EQ(list_entries().size(), 8);
}

TEST_F(UndoChainTest, ClipReturnsToEachOfSeveralNumberedCards) {
  add_card("A", 0, "Film/Day1");
  add_card("B", 1, "Film/Day1");
  ASSERT_TRUE(remove_entry("Day1/A/notes.txt") && remove_entry("Day1/B/notes.txt") &&
              remove_entry("Day1"));
  add_card("A", 2, "Film/Day1");
  add_card("B", 3, "Film/Day1");
  undo_edits(3);
  EXPECT_THAT(list_whole_cards(), ElementsAre(Pair(0, "Day1/A (2)"), Pair(1, "Day1/B (2)"),
                                              Pair(2, "Day1/A"), Pair(3, "Day1/B")));
}

TEST_F(UndoChainTest, ClipReturnsToCardThatGotItsNumberInMovedDirectory) {
  add_card("A", 0, "Film/Day1");
  ASSERT_TRUE(remove_entry("Day1/A/notes.txt") && move_entry("Day1", "Day2") &&
              remove_entry("Day2/A"));
  add_card("A", 1, "Film/Day2");
  undo_edits(3);
  EXPECT_THAT(list_whole_cards(), ElementsAre(Pair(0, "Day1/A (2)"), Pair(1, "Day1/A")));
}

TEST_F(UndoChainTest, RestoredDirectoryJoinsNoLaterCardOfItsName) {
  add_card("A", 0, "Film/B");
  ASSERT_TRUE(remove_entry("B"));
  add_card("B", 1, "Film");
  undo_edits(1);
  EXPECT_THAT(list_whole_cards(), ElementsAre(Pair(0, "B (2)/A"), Pair(1, "B")));
}

class UndoModelTest : public UndoChainTest, public testing::WithParamInterface<uint64_t> {
 protected:
  std::string choose_item(const std::vector<std::string>& items) {
    return items.at(random() % items.size());
  }

  void add_random_card() {
    const std::string project_path = choose_item({"Film", "Film/Day1", "Film/Day2"});
    card_names.push_back(choose_item({"A", "B"}));
    add_card(card_names.back(), card_names.size() - 1, project_path);
    history += fmt::format("put {} --into {}\n", card_names.back(), project_path);
  }

  // Only a day gets the name of a day, so that `put` adds no card to another.
  std::string choose_destination(const std::string& path) {
    if (path == "Day1") return "Day2";
    if (path == "Day2") return "Day1";
    std::vector<std::string> directories{"", "", "Day1/", "Day2/"};
    for (const auto& [directory, entry] : list_entries()) {
      if (entry.metadata.type == EntryType::kDirectory) directories.push_back(directory + "/");
    }
    const std::string directory = choose_item(directories);
    return directory + choose_item({"A", "B"});
  }

  void run_random_command() {
    const uint64_t action = random() % 10;
    const auto entries = list_entries();
    if (action < 3 || entries.empty()) {
      add_random_card();
    } else if (const std::string path = entries[random() % entries.size()].first; action < 6) {
      ASSERT_TRUE(remove_entry(path));
      ++edit_count;
      history += fmt::format("rm {}\n", path);
    } else if (action < 9) {
      const std::string new_path = choose_destination(path);
      if (!move_entry(path, new_path)) return;
      ++edit_count;
      history += fmt::format("mv {} {}\n", path, new_path);
    } else if (edit_count > 0) {
      undo_edits(1);
      --edit_count;
      history += "undo\n";
    }
  }

  SeededRandom random{GetParam()};
  std::vector<std::string> card_names;
  std::string history;
  int edit_count = 0;  // Of those that are not undone.
};

TEST_P(UndoModelTest, UndoOfAllEditsLeavesEachCardWhole) {
  add_random_card();
  for (int step = 1; step < 40; ++step) run_random_command();
  SCOPED_TRACE(history);
  undo_edits(edit_count);
  const std::map<size_t, std::string> directories = list_whole_cards();
  EXPECT_EQ(directories.size(), card_names.size());
  for (const auto& [card_index, directory] : directories)
    EXPECT_EQ(remove_name_suffixes(split_path(directory).back()), card_names.at(card_index));
}

INSTANTIATE_TEST_SUITE_P(Seeds, UndoModelTest,
                         testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 91));

}  // namespace
}  // namespace larkspur
