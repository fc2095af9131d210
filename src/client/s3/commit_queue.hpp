#pragma once

#include <deque>

#include "client/s3/batch_spool.hpp"
#include "client/source_upload/project_commit.hpp"

namespace larkspur::s3 {

inline constexpr FailureCode kBucketChanged{kSlowDown.status, "BucketChanged"};

struct ObjectChange {
  ObjectKey key;
  std::optional<EditedEntry> object{};  // Absent for a deletion.
  WriteCondition condition{};
  std::shared_ptr<StreamSink> upload{};  // It has saved the content of `object`.
  // Runs in each attempt of the commit, once `condition` holds, and can refuse the change. It may
  // outlive the request.
  std::function<Task<Outcome<>>(CommitBase)> check_base{};
};

// Checks that `change` can be applied to the tree, and returns whether its key exists.
Task<Outcome<bool>> check_change(TreeEditor& editor, const ObjectChange& change);
// Also checks the role in a team.
Task<Outcome<bool>> check_permitted_change(const Session& session, TreeEditor& editor,
                                           const ObjectChange& change);

// Group commit: the concurrent changes of a bucket share packs, a manifest and a catalog record.
class CommitQueue {
 public:
  CommitQueue(Job& job, Catalog& catalog, ArchiveReader& reader, BatchSpool& spool,
              StreamSink::Observer on_saved);

  // Returns once the change is saved and in the catalog. Cancelling does not withdraw it. Fails
  // with kBucketChanged if `bucket_name` no longer leads to the project `project_id`.
  Task<Outcome<>> apply_change(std::string bucket_name, ProjectId project_id, ObjectChange change);
  // Returns once the changes of `key` that were submitted before, in any bucket, have ended.
  Task<> wait_for_changes(ObjectKey key);

 private:
  struct Item {
    std::string bucket_name;
    ProjectId project_id;
    ObjectChange change;
    TimePoint arrival_time;
    std::optional<Failure> failure{};
    bool is_finished = false;
  };
  using Batch = std::vector<std::shared_ptr<Item>>;

  Task<> run_commits();
  Task<Result<>> commit_batch(const Batch& batch);
  Task<> wait_for_batch(size_t expected_count);
  Batch take_batch();
  void take_overdue_items(Batch& batch);
  Task<Result<std::optional<TreeChange>>> change_tree(const Batch& batch, CommitBase base);

  Job& job_;
  Catalog& catalog_;
  ArchiveReader& reader_;
  BatchSpool& spool_;
  StreamSink::Observer on_saved_;
  std::deque<std::shared_ptr<Item>> items_;
  Batch running_batch_;
  std::optional<TimePoint> synchronization_time_;  // The end of the last successful commit.
  Condition item_added_;
  Condition batch_finished_;
  TaskScope tasks_;
};

}  // namespace larkspur::s3
