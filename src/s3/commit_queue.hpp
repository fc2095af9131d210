#pragma once

#include <deque>

#include "s3/object.hpp"
#include "upload/project_commit.hpp"

namespace larkspur::s3 {

struct ObjectChange {
  ObjectKey key;
  std::optional<EditedEntry> object{};  // Absent for a deletion.
  WriteCondition condition{};
  std::shared_ptr<StreamSink> upload{};  // It has saved the content of `object`.
};

// Checks that `change` can be applied to the tree, and returns whether its key exists.
Task<Outcome<bool>> check_change(TreeEditor& editor, const ObjectChange& change);
// Also checks the role in a team.
Task<Outcome<bool>> check_permitted_change(const Session& session, TreeEditor& editor,
                                           const ObjectChange& change);

// Group commit: the concurrent changes of a bucket share packs, a manifest and a catalog record.
class CommitQueue {
 public:
  CommitQueue(Job& job, Catalog& catalog, ArchiveReader& reader, StreamSink::Observer on_saved);

  // Returns once the change is saved and in the catalog. Cancelling does not withdraw it.
  Task<Outcome<>> apply_change(wire::CatalogEntry bucket, ObjectChange change);
  bool is_committing() const { return is_committing_; }

 private:
  struct Item {
    wire::CatalogEntry bucket;
    ObjectChange change;
    std::optional<Failure> failure{};
    bool is_finished = false;
  };
  using Batch = std::vector<std::shared_ptr<Item>>;

  Task<> run_commits();
  Task<> wait_for_batch(size_t expected_count);
  Batch take_batch();
  Task<Result<std::optional<TreeChange>>> change_tree(const Batch& batch, TreeEditor& editor);

  Job& job_;
  Catalog& catalog_;
  ArchiveReader& reader_;
  StreamSink::Observer on_saved_;
  std::deque<std::shared_ptr<Item>> items_;
  bool is_committing_ = false;
  Condition item_added_;
  Condition batch_finished_;
  TaskScope tasks_;
};

}  // namespace larkspur::s3
