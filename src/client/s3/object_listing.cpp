#include "client/s3/object_listing.hpp"

#include "client/archive/tree_update.hpp"
#include "client/s3/object.hpp"

namespace larkspur::s3 {
namespace {

class Lister {
 public:
  Lister(ArchiveReader& reader, ListingRange range)
      : reader_(reader),
        range_(std::move(range)),
        first_key_(std::max(range_.prefix, range_.after_key)) {}

  Task<Result<ListingPage>> list_root(const Entry& root) {
    if (root.metadata.type == EntryType::kDirectory) {
      CO_RETURN_IF_ERROR(co_await visit_directory("", root));
    } else {
      CO_RETURN_IF_ERROR(co_await visit_entry(root.metadata.name, root));
    }
    co_return std::move(page_);
  }

 private:
  void add_item(std::string key, std::optional<Entry> object) {
    if (key <= (page_.items.empty() ? range_.after_key : page_.items.back().key)) return;
    if (page_.items.size() < range_.max_count) {
      page_.items.push_back({std::move(key), std::move(object)});
    } else {
      is_finished_ = true;
      page_.is_truncated = range_.max_count > 0;
    }
  }

  Task<Result<>> visit_entry(std::string key, Entry entry) {
    if (entry.metadata.type == EntryType::kSymbolicLink) co_return {};
    if (key < first_key_ && !first_key_.starts_with(key)) co_return {};
    if (key.starts_with(range_.prefix)) {
      const size_t index = key.find(range_.delimiter, range_.prefix.size());
      if (!range_.delimiter.empty() && index != std::string::npos) {
        add_item(key.substr(0, index + range_.delimiter.size()), std::nullopt);
        co_return {};
      }
      if (is_object(entry)) add_item(key, entry);
    } else {
      is_finished_ = key > range_.prefix;
    }
    if (is_finished_ || entry.metadata.type != EntryType::kDirectory) co_return {};
    co_return co_await visit_directory(std::move(key), entry);
  }

  // The directory "a" precedes the file "a.txt", but its keys follow that one. So each entry waits
  // until no later name can precede its key.
  Task<Result<>> visit_directory(std::string prefix, const Entry& directory) {
    std::string first_name = first_key_.starts_with(prefix) ? first_key_.substr(prefix.size()) : "";
    first_name.resize(std::min(first_name.find('/'), first_name.size()));
    std::map<std::string, Entry> waiting;
    const auto add_waiting = [&](const Entry& entry) {
      waiting.emplace(
          entry.metadata.name + (entry.metadata.type == EntryType::kDirectory ? "/" : ""), entry);
    };
    for (size_t size = 1; size < first_name.size(); ++size) {
      if (static_cast<unsigned char>(first_name[size]) > '/') continue;
      CO_ASSIGN_OR_RETURN(const auto entry, co_await find_exact_child(reader_, directory,
                                                                      first_name.substr(0, size)));
      if (entry) add_waiting(*entry);
    }
    DirectoryCursor cursor(reader_, directory, first_name);
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto next, co_await cursor.read_next());
      while (!is_finished_ && !waiting.empty() &&
             (!next || waiting.begin()->first < next->metadata.name)) {
        const auto item = waiting.extract(waiting.begin());
        CO_RETURN_IF_ERROR(co_await visit_entry(prefix + item.key(), std::move(item.mapped())));
      }
      if (is_finished_ || !next) co_return {};
      add_waiting(*next);
    }
  }

  ArchiveReader& reader_;
  ListingRange range_;
  std::string first_key_;
  ListingPage page_;
  bool is_finished_ = false;
};

}  // namespace

Task<Result<ListingPage>> list_objects(ArchiveReader& reader, Entry root, ListingRange range) {
  Lister lister(reader, std::move(range));
  co_return co_await lister.list_root(root);
}

}  // namespace larkspur::s3
