#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <unordered_map>

#include "client/mount/request.hpp"
#include "client/playback/file_reader.hpp"

namespace larkspur::mount {

using playback::Inode;
using playback::InodePtr;

// Answers libfuse's low-level requests from an event loop. A root that is no directory appears as
// the only entry of one.
class FileSystem {
 public:
  using RootLoader = std::function<Task<Result<Entry>>()>;

  // With `load_root`, the tree follows its results, and the kernel asks for each name again within
  // seconds. Names wait while it is overdue, and fail while it does. An open file keeps its
  // content.
  FileSystem(ArchiveReader& reader, Entry root, RootLoader load_root);

  // The session's user data must be a FileSystem.
  static fuse_lowlevel_ops get_operations();
  // Fails the unanswered requests. It must precede the destruction of the session.
  void cancel_requests() { tasks_.cancel_all(); }

 private:
  struct KnownInode {
    InodePtr inode;
    uint64_t lookup_count = 0;
  };
  struct OpenDirectory {
    InodePtr directory;  // A listing continues in the version in which it has started.
    std::optional<DirectoryCursor> cursor;
    // The entries before `end_offset` that the kernel may not have received.
    std::deque<InodePtr> entries;
    off_t end_offset = 0;
  };
  struct FailedRead {
    uint64_t file_number;
    uint64_t offset;
    uint64_t end_offset;
    TimePoint time;
  };

  Request make_request(fuse_req_t request) const { return {reader_.get_loop(), request}; }
  static void reply_error(Request request, const Inode& inode, const Error& error);
  const InodePtr& get_inode(fuse_ino_t number) const { return inodes_.at(number).inode; }

  void set_root(Entry root);
  Task<> follow_root();
  Task<Result<>> wait_for_root();
  bool is_below_present_root(const Inode& inode) const;
  // Returns for how many seconds the kernel may keep the entries of `directory`.
  double get_cache_timeout(const Inode& directory) const;
  // Returns the directory at the same path below the present root. Fails with kNotFound if that has
  // none.
  Task<Result<InodePtr>> update_directory(InodePtr directory);
  // The same, within the limit on the depth.
  Task<Result<InodePtr>> open_directory(InodePtr directory);
  Task<> look_up_name(Request request, InodePtr parent, std::string name);
  void count_lookup(const InodePtr& inode);
  void forget_inode(fuse_ino_t number, uint64_t lookup_count);
  bool has_just_failed(const Inode& file, uint64_t offset);
  Task<> read_file(Request request, InodePtr file, uint64_t handle, uint64_t offset, size_t size);
  Task<> read_directory(Request request, InodePtr directory, uint64_t handle, off_t offset,
                        size_t size);
  // Returns null after the last entry.
  Task<Result<InodePtr>> get_child(OpenDirectory& state, off_t index);

  ArchiveReader& reader_;
  RootLoader load_root_;
  const double cache_timeout_s_;
  Slice root_record_;
  Result<> root_status_;
  TimePoint root_time_;  // At which `root_status_` was true.
  Condition root_loaded_;
  playback::FileReader files_;
  std::optional<Entry> only_entry_;
  std::unordered_map<fuse_ino_t, KnownInode> inodes_;
  std::map<uint64_t, OpenDirectory> directories_;
  std::deque<FailedRead> failed_reads_;  // The oldest first.
  TaskScope tasks_;
};

}  // namespace larkspur::mount
