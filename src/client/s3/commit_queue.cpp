#include "client/s3/commit_queue.hpp"

#include "client/archive/same_content.hpp"
#include "client/catalog/edit_history.hpp"

namespace larkspur::s3 {
namespace {

// A commit holds the catalog's lease while it saves this much content.
constexpr uint64_t kMaxBatchSize = 64 * kMiB;
// The charge of each is part of the catalog record.
constexpr size_t kMaxBatchUploadCount = 16;

// A batch starts once no change has arrived for this long, or for the longer time while fewer are
// waiting than before.
constexpr Duration kShortIdleTime = 20ms;
constexpr Duration kLongIdleTime = 250ms;
constexpr Duration kMaxBatchDelay = 2s;
// A commit that follows another within this time reads the new records with its lease alone.
constexpr Duration kSynchronizationInterval = 1s;
constexpr std::string_view kEmptyMd5{
    "\xd4\x1d\x8c\xd9\x8f\x00\xb2\x04\xe9\x80\x09\x98\xec\xf8\x42\x7e", 16};

// A directory without attributes exists only through the keys below it.
Task<Result<>> remove_object(TreeEditor& editor, PathNames path) {
  CO_ASSIGN_OR_RETURN(EditedEntry * entry, co_await editor.find_entry(path));
  entry->entry.metadata.attributes.clear();
  while (!path.empty() && entry->entry.metadata.attributes.empty() &&
         (!entry->is_directory() || entry->is_empty_directory())) {
    CO_RETURN_IF_ERROR(co_await editor.take_entry(path));
    path = path.first(path.size() - 1);
    CO_ASSIGN_OR_RETURN(entry, co_await editor.find_entry(path));
  }
  co_return {};
}

// An empty directory without attributes is a key, and must stay one when it gets a child.
Task<Result<>> keep_parent_object(TreeEditor& editor, PathNames path) {
  for (size_t depth = 1; depth < path.size(); ++depth) {
    CO_ASSIGN_OR_RETURN(EditedEntry* const parent, co_await editor.find_entry(path.first(depth)));
    if (parent == nullptr) break;
    if (!parent->is_empty_directory() || !parent->entry.metadata.attributes.empty()) continue;
    wire::EntryAttributes attributes;
    attributes.set_md5(std::string(kEmptyMd5));
    parent->entry.metadata.attributes = attributes.SerializeAsString();
  }
  co_return {};
}

// Returns whether `change` gives its existing key the bytes that it has, and so removes nothing.
Task<Result<bool>> keeps_content(TreeEditor& editor, const ObjectChange& change) {
  if (!change.object) co_return false;
  if (change.key.is_directory) co_return true;
  CO_ASSIGN_OR_RETURN(const EditedEntry* const present,
                      co_await editor.find_entry(change.key.names));
  const uint64_t size = present->compute_size();
  if (size != change.object->compute_size()) co_return false;
  if (size == 0 || present->content || change.object->content) co_return size == 0;
  const Result<bool> is_same =
      co_await has_same_content(editor.get_reader(), present->entry, change.object->entry);
  co_return !is_same && is_unreadable_entry(is_same.error().code) ? Result<bool>(false) : is_same;
}

Task<Result<>> write_object(TreeEditor& editor, const ObjectChange& change) {
  if (!change.object) co_return co_await remove_object(editor, change.key.names);
  CO_RETURN_IF_ERROR(co_await keep_parent_object(editor, change.key.names));
  if (!change.key.is_directory)
    co_return co_await editor.set_entry(change.key.names, *change.object);
  CO_ASSIGN_OR_RETURN(EditedEntry* const directory,
                      co_await editor.ensure_directory(change.key.names));
  directory->entry.metadata.attributes = change.object->entry.metadata.attributes;
  directory->entry.metadata.modification_time = change.object->entry.metadata.modification_time;
  co_return {};
}

bool has_bucket_name(const CommitBase& base, const std::string& name) {
  const auto project = base.index.find_name(name);
  return project && *project && (*project)->link() == base.project.link();
}

// Returns whether the key of `change` exists.
Task<Outcome<bool>> check_in_commit(const Session& session, CommitBase base,
                                    const ObjectChange& change) {
  CO_ASSIGN_OR_RETURN(const bool exists,
                      co_await check_permitted_change(session, base.editor, change));
  if (change.check_base) CO_RETURN_IF_ERROR(co_await change.check_base(base));
  co_return exists;
}

}  // namespace

Task<Outcome<bool>> check_change(TreeEditor& editor, const ObjectChange& change) {
  const PathNames path = change.key.names;
  const EditedEntry* entry = &editor.get_root();
  for (size_t depth = 0; entry != nullptr && depth <= path.size(); ++depth) {
    CO_ASSIGN_OR_RETURN(entry, co_await editor.find_entry(path.first(depth)));
    const bool is_directory = depth < path.size() || change.key.is_directory;
    if (entry == nullptr ||
        entry->entry.metadata.type == (is_directory ? EntryType::kDirectory : EntryType::kFile))
      continue;
    if (change.object) {
      co_return make_failure(kInvalidRequest, "keys are paths, and '{}' exists but is not a {}",
                             entry->entry.metadata.name, is_directory ? "directory" : "file");
    }
    entry = nullptr;
  }
  const bool exists = entry != nullptr && (!entry->is_directory() || entry->is_empty_directory() ||
                                           !entry->entry.metadata.attributes.empty());
  CO_RETURN_IF_ERROR(change.condition.check_object(exists ? &entry->entry : nullptr));
  co_return exists;
}

Task<Outcome<bool>> check_permitted_change(const Session& session, TreeEditor& editor,
                                           const ObjectChange& change) {
  CO_ASSIGN_OR_RETURN(const bool exists, co_await check_change(editor, change));
  CO_RETURN_IF_ERROR(check_change_role(session, exists));
  co_return exists;
}

CommitQueue::CommitQueue(Job& job, Catalog& catalog, ArchiveReader& reader, BatchSpool& spool,
                         StreamSink::Observer on_saved)
    : job_(job),
      catalog_(catalog),
      reader_(reader),
      spool_(spool),
      on_saved_(std::move(on_saved)),
      item_added_(job.get_loop()),
      batch_finished_(job.get_loop()),
      tasks_(job.get_loop()) {
  tasks_.spawn(run_commits());
}

Task<Outcome<>> CommitQueue::apply_change(std::string bucket_name, ProjectId project_id,
                                          ObjectChange change) {
  const auto item = std::make_shared<Item>(std::move(bucket_name), project_id, std::move(change),
                                           job_.get_loop().get_time());
  items_.push_back(item);
  item_added_.notify_all();
  while (!item->is_finished) co_await batch_finished_.wait();
  if (item->failure) co_return std::unexpected(*item->failure);
  co_return {};
}

Task<> CommitQueue::wait_for_changes(ObjectKey key) {
  Batch earlier_items;
  const auto has_key = [&](const auto& item) { return item->change.key.names == key.names; };
  std::ranges::copy_if(running_batch_, std::back_inserter(earlier_items), has_key);
  std::ranges::copy_if(items_, std::back_inserter(earlier_items), has_key);
  for (const auto& item : earlier_items) {
    while (!item->is_finished) co_await batch_finished_.wait();
  }
}

// A tool sends its next requests when it gets the answers of a batch. Without this wait they would
// split into two alternating batches, each of which costs at least four chunks.
Task<> CommitQueue::wait_for_batch(size_t expected_count) {
  while (items_.empty()) co_await item_added_.wait();
  const TimePoint deadline = job_.get_loop().get_time() + kMaxBatchDelay;
  while (job_.get_loop().get_time() < deadline) {
    if (!co_await item_added_.wait_for(items_.size() < expected_count ? kLongIdleTime
                                                                      : kShortIdleTime))
      break;
  }
}

CommitQueue::Batch CommitQueue::take_batch() {
  Batch batch;
  uint64_t size = 0;
  size_t upload_count = 0;
  const ProjectId project_id = items_.front()->project_id;
  // A second change of a key would drop the first one's object before it is saved.
  std::set<std::vector<std::string>> written_keys;
  for (const auto& item : std::exchange(items_, {})) {
    if (size >= kMaxBatchSize || upload_count == kMaxBatchUploadCount ||
        item->project_id != project_id || written_keys.contains(item->change.key.names)) {
      items_.push_back(item);
      continue;
    }
    const ObjectChange& change = item->change;
    if (change.object && change.object->content) size += change.object->content->get_size();
    if (change.upload) ++upload_count;
    if (change.object) written_keys.insert(change.key.names);
    batch.push_back(item);
  }
  return batch;
}

Task<Result<std::optional<TreeChange>>> CommitQueue::change_tree(const Batch& batch,
                                                                 CommitBase base) {
  TreeEditor& editor = base.editor;
  std::optional<TreeChange> total;
  BatchSpool::Objects buffered_objects;
  std::map<std::string, bool> valid_names;  // A lookup is linear in the catalog's records.
  for (const auto& item : batch) {
    const auto [name, is_new] = valid_names.try_emplace(item->bucket_name);
    if (is_new) name->second = has_bucket_name(base, name->first);
    const ObjectChange& change = item->change;
    Outcome<bool> exists = make_failure(kBucketChanged, "the bucket has just been renamed");
    if (name->second) exists = co_await check_in_commit(job_.get_session(), base, change);
    item->failure = exists ? std::nullopt : std::optional(exists.error());
    if (!exists || (!*exists && !change.object)) continue;
    bool is_removal = *exists;
    if (is_removal) {
      CO_ASSIGN_OR_RETURN(const bool is_kept, co_await keeps_content(editor, change));
      is_removal = !is_kept;
    }
    CO_RETURN_IF_ERROR(co_await write_object(editor, change));
    const std::string path = join_path(change.key.names);
    if (!total) total = TreeChange{path};
    total->path = find_common_path(total->path, path);
    if (is_removal)
      total->edit =
          describe_removal(total->edit ? find_common_path(total->edit->path(), path) : path);
    if (change.upload) total->uploads.push_back(change.upload);
    if (change.object && change.object->content && change.object->content->get_size() > 0)
      buffered_objects[path] = *change.object->content;
  }
  co_await spool_.begin_batch(base.project.name(), std::move(buffered_objects));
  co_return total;
}

// Otherwise each queued batch would wait through the outage in turn.
void CommitQueue::take_overdue_items(Batch& batch) {
  const TimePoint time = job_.get_loop().get_time() -
                         job_.get_options().retry_duration.value_or(RetryPolicy::kDefaultDuration);
  for (; !items_.empty() && items_.front()->arrival_time <= time; items_.pop_front())
    batch.push_back(items_.front());
}

Task<Result<>> CommitQueue::commit_batch(const Batch& batch) {
  if (!synchronization_time_ ||
      job_.get_loop().get_time() - *synchronization_time_ >= kSynchronizationInterval) {
    CO_RETURN_IF_ERROR(co_await catalog_.load_snapshot(job_));
  }
  const auto apply_batch = [&](CommitBase base) { return change_tree(batch, base); };
  CO_RETURN_IF_ERROR(co_await commit_project(job_, catalog_, reader_,
                                             {batch.front()->project_id, apply_batch, on_saved_}));
  synchronization_time_ = job_.get_loop().get_time();
  co_return {};
}

Task<> CommitQueue::run_commits() {
  for (size_t expected_count = 0;;) {
    co_await wait_for_batch(expected_count);
    running_batch_ = take_batch();
    const Budget& budget = *job_.get_budget();
    const Amount paid_amount = budget.paid_amount;
    const Result<> outcome = co_await commit_batch(running_batch_);
    spool_.end_batch(!outcome && budget.paid_amount + budget.reserved_amount > paid_amount);
    Batch batch = std::exchange(running_batch_, {});
    if (!outcome && is_temporary(outcome.error().code)) take_overdue_items(batch);
    for (const auto& item : batch) {
      if (!outcome) item->failure = outcome.error();
      if (!outcome && outcome.error().code == ErrorCode::kNotFound)
        item->failure->code = kBucketChanged;
      item->is_finished = true;
    }
    batch_finished_.notify_all();
    expected_count = batch.size() + items_.size();
  }
}

}  // namespace larkspur::s3
