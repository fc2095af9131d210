#include "client/mount/file_system.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/utf8.hpp"
#include "common/platform/server_process.hpp"

namespace larkspur::mount {
namespace {

// Nothing behind a link ever changes.
constexpr double kImmutableCacheTimeoutSeconds = 1e9;
constexpr double kMutableCacheTimeoutSeconds = 3;
constexpr Duration kRootInterval = 1s;
constexpr Duration kMaxRootAge = 2s;
constexpr uint64_t kSectorSize = 512;
// More than one reply holds, of which the kernel may use only a part.
constexpr size_t kMaxRetainedEntryCount = 256;
// The entries "." and "..".
constexpr off_t kDotEntryCount = 2;
// The protocol's limit. The kernel lowers it for a mount that is not root's.
constexpr unsigned kMaxBackgroundRequestCount = 0xffff;
// The kernel repeats a failed read-ahead at once, within the same read().
constexpr Duration kFailureLifetime = 3s;

FileSystem& get_file_system(fuse_req_t request) {
  return *static_cast<FileSystem*>(fuse_req_userdata(request));
}

struct stat make_attributes(const Inode& inode) {
  const Metadata& metadata = inode.entry.metadata;
  struct stat status{};
  status.st_ino = inode.number;
  status.st_nlink = 1;
  status.st_uid = platform::get_user_id();
  status.st_gid = platform::get_group_id();
  status.st_mode = (metadata.mode & 0555) | S_IRUSR;
  if (metadata.type == EntryType::kFile) {
    status.st_mode |= S_IFREG;
    status.st_size = static_cast<off_t>(inode.entry.get_totals().size);
  } else if (metadata.type == EntryType::kDirectory) {
    status.st_mode |= S_IFDIR | S_IXUSR;
  } else {
    status.st_mode = S_IFLNK | 0777;
    status.st_size = std::ssize(metadata.link_target);
  }
  status.st_blocks = static_cast<blkcnt_t>((status.st_size + kSectorSize - 1) / kSectorSize);
  const FileTime time = metadata.modification_time.value_or(FileTime{});
  status.st_atim = status.st_ctim = status.st_mtim = {time.seconds, time.nanoseconds};
  return status;
}

// Without an inode, the entry lets the kernel remember that a name does not exist.
fuse_entry_param make_entry(const InodePtr& inode, double cache_timeout_s) {
  fuse_entry_param entry{.attr_timeout = cache_timeout_s, .entry_timeout = cache_timeout_s};
  if (inode) {
    entry.ino = inode->number;
    entry.attr = make_attributes(*inode);
  }
  return entry;
}

Result<> check_depth(const Inode& directory) {
  if (directory.depth < kMaxTreeDepth || directory.entry.spans.empty()) return {};
  return make_manifest_error("the tree exceeds the limit of {} levels", kMaxTreeDepth);
}

void reply_usage(fuse_req_t request, const Totals& totals) {
  struct statvfs usage{};
  usage.f_bsize = usage.f_frsize = kSectorSize;
  usage.f_blocks = (totals.size + kSectorSize - 1) / kSectorSize;
  usage.f_files = totals.entry_count + 1;
  usage.f_namemax = NAME_MAX;
  fuse_reply_statfs(request, &usage);
}

}  // namespace

FileSystem::FileSystem(ArchiveReader& reader, Entry root, RootLoader load_root)
    : reader_(reader),
      load_root_(std::move(load_root)),
      cache_timeout_s_(load_root_ ? kMutableCacheTimeoutSeconds : kImmutableCacheTimeoutSeconds),
      root_time_(reader.get_loop().get_time()),
      root_loaded_(reader.get_loop()),
      files_(reader),
      tasks_(reader.get_loop()) {
  set_root(std::move(root));
  if (load_root_) tasks_.spawn(follow_root());
}

Task<> FileSystem::follow_root() {
  EventLoop& loop = reader_.get_loop();
  while (true) {
    co_await sleep_for(loop, kRootInterval);
    const TimePoint start_time = loop.get_time();
    const Result<Entry> root = co_await load_root_();
    if (root && root->record != root_record_) set_root(*root);
    root_status_ = root ? Result<>() : std::unexpected(root.error());
    root_time_ = root ? start_time : loop.get_time();
    root_loaded_.notify_all();
  }
}

Task<Result<>> FileSystem::wait_for_root() {
  const TimePoint min_time = reader_.get_loop().get_time() - kMaxRootAge;
  while (load_root_ && root_time_ < min_time) co_await root_loaded_.wait();
  co_return root_status_;
}

void FileSystem::set_root(Entry root) {
  root_record_ = root.record;
  only_entry_.reset();
  if (root.metadata.type != EntryType::kDirectory) {
    only_entry_ = std::exchange(root, {.metadata = {.type = EntryType::kDirectory, .mode = 0555}});
  }
  inodes_[FUSE_ROOT_ID] = {std::make_shared<Inode>(FUSE_ROOT_ID, std::move(root)), 1};
}

fuse_lowlevel_ops FileSystem::get_operations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) {
    // The kernel never cancels a read-ahead, so by default 12 of unavailable chunks block all
    // files.
    connection->max_background = connection->congestion_threshold = kMaxBackgroundRequestCount;
    // No signal ends the wait for an asynchronous O_DIRECT read.
    connection->want &= ~FUSE_CAP_ASYNC_DIO;
  };
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    FileSystem& self = get_file_system(request);
    self.tasks_.spawn(self.look_up_name(self.make_request(request), self.get_inode(parent), name));
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t number, uint64_t lookup_count) {
    get_file_system(request).forget_inode(number, lookup_count);
    fuse_reply_none(request);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t number, fuse_file_info*) {
    const struct stat status = make_attributes(*get_file_system(request).get_inode(number));
    fuse_reply_attr(request, &status, get_file_system(request).cache_timeout_s_);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t number) {
    const Inode& inode = *get_file_system(request).get_inode(number);
    fuse_reply_readlink(request, inode.entry.metadata.link_target.c_str());
  };
  operations.open = operations.opendir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    file->fh = get_file_system(request).files_.open_handle();
    file->keep_cache = 1;
    fuse_reply_open(request, file);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t number, size_t size, off_t offset,
                       fuse_file_info* file) {
    FileSystem& self = get_file_system(request);
    self.tasks_.spawn(
        self.read_file(self.make_request(request), self.get_inode(number), file->fh, offset, size));
  };
  // With the attributes in the listing, `ls -l` needs no request per file.
  operations.readdirplus = [](fuse_req_t request, fuse_ino_t number, size_t size, off_t offset,
                              fuse_file_info* file) {
    FileSystem& self = get_file_system(request);
    self.tasks_.spawn(self.read_directory(self.make_request(request), self.get_inode(number),
                                          file->fh, offset, size));
  };
  operations.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    get_file_system(request).files_.close_handle(file->fh);
    fuse_reply_err(request, 0);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    get_file_system(request).directories_.erase(file->fh);
    fuse_reply_err(request, 0);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    const FileSystem& self = get_file_system(request);
    reply_usage(request,
                self.only_entry_.value_or(self.get_inode(FUSE_ROOT_ID)->entry).get_totals());
  };
  return operations;
}

void FileSystem::reply_error(Request request, const Inode& inode, const Error& error) {
  if (error.code == ErrorCode::kInterrupted) {
    fuse_reply_err(request.release(), EINTR);
    return;
  }
  // The C library takes ENOENT for the end of a listing.
  if (error.code == ErrorCode::kNotFound) {
    fuse_reply_err(request.release(), ESTALE);
    return;
  }
  spdlog::warn("cannot read '{}': {}", escape_text(inode.entry.metadata.name), error.message);
  fuse_reply_err(request.release(), EIO);
}

bool FileSystem::is_below_present_root(const Inode& inode) const {
  const Inode* ancestor = &inode;
  while (ancestor->parent) ancestor = ancestor->parent.get();
  return ancestor == get_inode(FUSE_ROOT_ID).get();
}

double FileSystem::get_cache_timeout(const Inode& directory) const {
  return root_status_ && is_below_present_root(directory) ? cache_timeout_s_ : 0;
}

Task<Result<InodePtr>> FileSystem::update_directory(InodePtr directory) {
  if (is_below_present_root(*directory)) co_return directory;
  if (!directory->parent) co_return get_inode(FUSE_ROOT_ID);
  CO_ASSIGN_OR_RETURN(const InodePtr parent, co_await update_directory(directory->parent));
  const Metadata& metadata = directory->entry.metadata;
  CO_ASSIGN_OR_RETURN(auto entry, co_await reader_.find_child(parent->entry, metadata.name));
  if (!entry || entry->metadata.type != EntryType::kDirectory)
    co_return make_error(ErrorCode::kNotFound, "the directory was moved or removed");
  InodePtr updated = make_child_inode(parent, *std::move(entry));
  if (const auto known = inodes_.find(updated->number); known != inodes_.end())
    known->second.inode = updated;
  co_return updated;
}

Task<Result<InodePtr>> FileSystem::open_directory(InodePtr directory) {
  CO_RETURN_IF_ERROR(co_await wait_for_root());
  CO_ASSIGN_OR_RETURN(directory, co_await update_directory(directory));
  CO_RETURN_IF_ERROR(check_depth(*directory));
  co_return directory;
}

Task<> FileSystem::look_up_name(Request request, InodePtr parent, std::string name) {
  const Result<InodePtr> opened = co_await request.run_interruptibly(open_directory(parent));
  if (!opened) co_return reply_error(std::move(request), *parent, opened.error());
  parent = *opened;
  auto child = co_await request.run_interruptibly(reader_.find_child(parent->entry, name));
  if (!child) co_return reply_error(std::move(request), *parent, child.error());
  if (only_entry_ && only_entry_->metadata.name == name) *child = only_entry_;
  const InodePtr inode = *child ? make_child_inode(parent, std::move(**child)) : nullptr;
  if (inode) count_lookup(inode);
  const fuse_entry_param reply = make_entry(inode, get_cache_timeout(*parent));
  fuse_reply_entry(request.release(), &reply);
}

void FileSystem::count_lookup(const InodePtr& inode) {
  KnownInode& known = inodes_[inode->number];
  known = {inode, known.lookup_count + 1};
}

void FileSystem::forget_inode(fuse_ino_t number, uint64_t lookup_count) {
  KnownInode& known = inodes_.at(number);
  known.lookup_count -= lookup_count;
  if (known.lookup_count == 0 && number != FUSE_ROOT_ID) inodes_.erase(number);
}

bool FileSystem::has_just_failed(const Inode& file, uint64_t offset) {
  const TimePoint expiry_time = reader_.get_loop().get_time() - kFailureLifetime;
  while (!failed_reads_.empty() && failed_reads_.front().time < expiry_time)
    failed_reads_.pop_front();
  return std::ranges::any_of(failed_reads_, [&](const FailedRead& read) {
    return read.file_number == file.number && read.offset <= offset && offset < read.end_offset;
  });
}

Task<> FileSystem::read_file(Request request, InodePtr file, uint64_t handle, uint64_t offset,
                             size_t size) {
  const uint64_t end_offset = std::min(offset + size, file->entry.get_totals().size);
  std::vector<Payload> parts;
  for (; offset < end_offset; offset += parts.back().get_size()) {
    if (has_just_failed(*file, offset)) {
      fuse_reply_err(request.release(), EIO);
      co_return;
    }
    auto part = co_await request.run_interruptibly(
        files_.read_some(file, handle, offset, end_offset - offset));
    if (!part && part.error().code != ErrorCode::kInterrupted) {
      const uint64_t piece_end_offset = (offset / kPieceSize + 1) * kPieceSize;
      failed_reads_.push_back(
          {file->number, offset, piece_end_offset, reader_.get_loop().get_time()});
    }
    if (!part) co_return reply_error(std::move(request), *file, part.error());
    parts.push_back(*std::move(part));
  }
  std::vector<iovec> vectors;
  vectors.reserve(parts.size());
  for (const Payload& part : parts) {
    vectors.push_back({const_cast<char*>(part.get_bytes().data()), part.get_bytes().size()});
  }
  fuse_reply_iov(request.release(), vectors.data(), static_cast<int>(vectors.size()));
}

Task<> FileSystem::read_directory(Request request, InodePtr directory, uint64_t handle,
                                  off_t offset, size_t size) {
  if (offset == 0) directories_.erase(handle);
  if (!directories_.contains(handle)) {
    const Result<InodePtr> opened = co_await request.run_interruptibly(open_directory(directory));
    if (!opened) co_return reply_error(std::move(request), *directory, opened.error());
    directories_[handle].directory = *opened;
  }
  OpenDirectory& state = directories_.at(handle);
  directory = state.directory;
  // An entry takes more than 128 bytes.
  std::string buffer(std::min(size, 128 * kMaxRetainedEntryCount), '\0');
  size_t used_size = 0;
  std::vector<InodePtr> children;
  for (;; ++offset) {
    Result<InodePtr> child = offset == 1 && directory->parent ? directory->parent : directory;
    if (offset >= kDotEntryCount) {
      child = co_await request.run_interruptibly(get_child(state, offset - kDotEntryCount));
    }
    if (!child) {
      // The cursor would continue behind the unreadable entries.
      state.cursor.reset();
      co_return reply_error(std::move(request), *directory, child.error());
    }
    if (!*child) break;
    const std::string name =
        offset < kDotEntryCount ? std::string(offset + 1, '.') : (*child)->entry.metadata.name;
    const fuse_entry_param entry = make_entry(*child, get_cache_timeout(*directory));
    const size_t free_size = buffer.size() - used_size;
    const size_t entry_size = fuse_add_direntry_plus(request.get(), &buffer[used_size], free_size,
                                                     name.c_str(), &entry, offset + 1);
    if (entry_size > free_size) break;
    used_size += entry_size;
    if (offset >= kDotEntryCount) children.push_back(*child);
  }
  for (const InodePtr& child : children) count_lookup(child);
  fuse_reply_buf(request.release(), buffer.data(), used_size);
}

Task<Result<InodePtr>> FileSystem::get_child(OpenDirectory& state, off_t index) {
  const InodePtr& directory = state.directory;
  if (only_entry_) co_return index == 0 ? make_child_inode(directory, *only_entry_) : nullptr;
  if (!state.cursor || index < state.end_offset - std::ssize(state.entries)) {
    state.cursor.emplace(reader_, directory->entry);
    state.entries.clear();
    state.end_offset = 0;
  }
  for (; state.end_offset <= index; ++state.end_offset) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await state.cursor->read_next());
    if (!entry) co_return nullptr;
    if (state.entries.size() == kMaxRetainedEntryCount) state.entries.pop_front();
    state.entries.push_back(make_child_inode(directory, std::move(*entry)));
  }
  co_return state.entries.end()[index - state.end_offset];
}

}  // namespace larkspur::mount
