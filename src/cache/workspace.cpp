#include "cache/workspace.hpp"

#include "archive/mount_point_log.hpp"
#include "catalog/edit_history.hpp"
#include "catalog/location.hpp"
#include "core/unicode.hpp"
#include "home/pasted_text.hpp"

namespace larkspur::cache {
namespace {

// Longer than one attempt to read the ledger's catalog.
constexpr Duration kPinnedNameTimeout = 7s;
// Longer than a drive takes to spin up.
constexpr Duration kOpenTimeout = 15s;

std::optional<HomeRecords> open_records(const std::optional<std::filesystem::path>& home) {
  return home.transform([](const std::filesystem::path& path) { return HomeRecords(path); });
}

CacheSettings update_settings(const std::optional<HomeRecords>& records,
                              const CacheOptions& options) {
  if (!records) {
    return {options.directory.value_or(""),
            options.directory ? options.capacity_bytes.value_or(kDefaultCapacityBytes) : 0};
  }
  CacheSettings settings = records->read_settings(options);
  if (options.directory || options.capacity_bytes) {
    if (const Result<> written = records->write_settings(settings); !written)
      spdlog::warn("{}", written.error().message);
  }
  for (PinRecord& pin : records->list_pins()) {
    if (pin.cache_directory == settings.directory) continue;
    // The cache may have moved, and left a symbolic link.
    pin.cache_directory = normalize_directory(pin.cache_directory);
    if (pin.cache_directory == settings.directory && records->write_pin(pin)) continue;
    spdlog::warn("'{}' is pinned in another cache, '{}'; pin it again to have it in this one",
                 escape_text(pin.name), pin.cache_directory.string());
  }
  return settings;
}

// Returns null if the cache is off.
Result<std::shared_ptr<DiskCache>> open_disk(const std::optional<HomeRecords>& records,
                                             const std::filesystem::path& home,
                                             const CacheOptions& options) {
  const CacheSettings settings = update_settings(records, options);
  if (settings.capacity_bytes == 0) return nullptr;
  RETURN_IF_ERROR(MountPointLog(home).check_and_add_drive(settings.directory));
  if (options.directory) RETURN_IF_ERROR(ensure_directory(settings.directory));
  return DiskCache::open(settings);
}

std::string normalize_path(std::string_view path) {
  return fmt::to_string(fmt::join(split_path(path), "/"));
}

// The suffix keeps a pinned link from answering for a project that has the name of its root.
std::string describe_link(const Entry& root, const LinkPath& location) {
  wire::CatalogEntry upload;
  upload.set_link(location.link.to_text());
  return fmt::format("{}@{}/{}", root.metadata.name, compute_upload_id(upload), location.path);
}

bool is_at_or_below(const std::string& path, const std::string& ancestor) {
  return ancestor.empty() || (path + "/").starts_with(ancestor + "/");
}

// Returns whether a move before `link` has taken files of `pinned` out of its path.
bool has_moved_files(const CatalogIndex& index, const LinkPath& pinned, const Link& link) {
  const std::string path = normalize_unicode(pinned.path);
  return std::ranges::any_of(
      list_edits(index, link.to_text(), pinned.link.to_text()),
      [&](const wire::CatalogEntry& entry) {
        const std::string source = normalize_unicode(entry.edit().path());
        return entry.edit().kind() == wire::CatalogEdit::KIND_MOVE &&
               (is_at_or_below(path, source) || is_at_or_below(source, path)) &&
               !is_at_or_below(normalize_unicode(entry.edit().new_path()), path);
      });
}

}  // namespace

Task<std::unique_ptr<Workspace>> Workspace::open(Job& job,
                                                 std::optional<std::filesystem::path> home,
                                                 Catalog* catalog, CacheOptions options) {
  std::optional<HomeRecords> records = open_records(home);
  auto disk = co_await run_with_timeout(
      job.get_loop(), kOpenTimeout,
      run_offloaded(job.get_loop(), WorkKind::kBlockingIo,
                    std::bind_front(open_disk, records, home.value_or(""), std::move(options))));
  if (!disk && disk.error().code == ErrorCode::kTimeout)
    disk.error().message.insert(0, "the cache's directory does not answer: ");
  if (!disk) {
    spdlog::warn("the cache is unusable: {}", disk.error().message);
  } else if (*disk == nullptr) {
    disk = make_error(ErrorCode::kInvalidArgument, "the cache is off; pass --cache-size");
  }
  co_return std::make_unique<Workspace>(job, std::move(records), catalog, std::move(disk));
}

Workspace::Workspace(Job& job, std::optional<HomeRecords> records, Catalog* catalog,
                     Result<std::shared_ptr<DiskCache>> disk)
    : job_(job),
      catalog_(catalog),
      records_(std::move(records)),
      disk_(std::move(disk)),
      source_(job.get_loop(), job, disk_.value_or(nullptr)),
      reader_(job.get_loop(), source_) {
  if (catalog != nullptr) follower_.emplace(job.get_session(), *catalog);
  if (!disk_ || !records_) return;
  pinner_.emplace(job.get_loop(), source_, *disk_, *records_);
  if (follower_) versions_.emplace(job.get_reader(), *follower_, *pinner_);
}

bool Workspace::is_name(const std::string& text) const {
  return follower_ && !parse_pasted_link(text) && !resembles_link(text);
}

Task<Result<LinkPath>> Workspace::resolve_text(std::string text) {
  if (!is_name(text)) co_return co_await resolve_link(reader_, std::move(text));
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_name(std::move(text)));
  location.link = co_await find_readable_version(location.link);
  co_return location;
}

// Without the network, a catalog may be unable to validate the home's records.
Task<Result<LinkPath>> Workspace::resolve_name(std::string text) {
  if (follower_->is_synchronized()) co_return co_await follower_->resolve_name(std::move(text));
  const std::string name = text.substr(0, text.find('/'));
  const std::vector<PinRecord> pins = co_await list_pins();
  const auto pin = std::ranges::find_if(pins, [&](const PinRecord& record) {
    return record.is_complete && record.account == get_account() && !name.empty() &&
           is_at_or_below(record.name, name);
  });
  if (pin == pins.end()) co_return co_await follower_->resolve_name(std::move(text));
  const auto location =
      co_await run_with_timeout(job_.get_loop(), kPinnedNameTimeout, follower_->resolve_name(text));
  if (location || !is_temporary(location.error().code)) co_return location;
  co_return LinkPath::from_text(pin->offline_link.to_text() + text.substr(name.size()));
}

std::string Workspace::get_account() const {
  return job_.get_secret().derive_account_id().to_text();
}

Task<Entry> Workspace::wait_for_change(LinkPath& location) {
  while (true) {
    co_await sleep_for(job_.get_loop(), 1s);
    const Link link = co_await find_readable_version(location.link);
    if (link == location.link) continue;
    const Result<Entry> entry = co_await reader_.open_entry({link, location.path});
    if (!entry && entry.error().code != ErrorCode::kNotFound) continue;
    location.link = link;
    co_return entry.value_or(Entry{.metadata = {.type = EntryType::kDirectory, .mode = 0555}});
  }
}

Task<Link> Workspace::find_readable_version(Link link) {
  if (follower_) link = follower_->find_current_link(link);
  if (versions_) link = co_await versions_->select_version(link);
  co_return link;
}

Task<std::vector<PinRecord>> Workspace::list_pins() const {
  return run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                       std::bind_front(&HomeRecords::list_pins, *records_));
}

Task<Result<PinRecord>> Workspace::pin_path(std::string text) {
  CO_RETURN_IF_ERROR(disk_);
  // Unlike resolve_text, it never gives an outdated version.
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(job_, catalog_, text));
  location.path = normalize_path(location.path);
  CO_ASSIGN_OR_RETURN(const Entry root, co_await reader_.open_entry({.link = location.link}));
  CO_ASSIGN_OR_RETURN(const Entry entry, co_await reader_.open_entry(location));
  PinRecord pin{.id = encode_hex(job_.get_random().generate_bytes(16)),
                .account = get_account(),
                .name = normalize_path(is_name(text) ? text : describe_link(root, location)),
                .location = location,
                .offline_link = location.link,
                .cache_directory = (*disk_)->get_settings().directory,
                .size = entry.get_totals().size};
  std::vector<PinRecord> replaced_pins;
  for (const PinRecord& other : co_await list_pins()) {
    if (other.location.path != location.path || !is_same_upload(other.location.link, location.link))
      continue;
    if (other.location.link == location.link && other.cache_directory == pin.cache_directory) {
      pin.id = other.id;
      pin.is_complete = other.is_complete;
    } else if (!has_moved_files(catalog_->get_index(), other.location, location.link)) {
      replaced_pins.push_back(other);
    }
  }
  CO_RETURN_IF_ERROR(co_await pinner_->create_pin(pin, job_.get_progress()));
  CO_RETURN_IF_ERROR(co_await release_pins(std::move(replaced_pins)));
  CO_RETURN_IF_ERROR(co_await advance_pins(location.link));
  pin.is_complete = true;
  co_return pin;
}

Task<Result<>> Workspace::advance_pins(Link link) {
  for (const PinRecord& pin : co_await pinner_->list_complete_pins()) {
    if (pin.offline_link != link && follower_->find_current_link(pin.offline_link) == link)
      CO_RETURN_IF_ERROR(co_await pinner_->advance_pin(pin, link));
  }
  co_return {};
}

Task<Result<std::vector<PinRecord>>> Workspace::unpin_path(std::string text) {
  const std::vector<PinRecord> pins = co_await list_pins();
  // The recorded name needs no catalog, and also finds the pin of a forgotten upload.
  const std::string name = normalize_path(text);
  std::vector<PinRecord> matches = pins;
  std::erase_if(matches, [&](const PinRecord& pin) {
    return name.empty() || pin.account != get_account() || !is_at_or_below(pin.name, name);
  });
  if (matches.empty()) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_text(text));
    std::ranges::copy_if(pins, std::back_inserter(matches), [&](const PinRecord& pin) {
      return is_same_upload(pin.location.link, location.link) &&
             is_at_or_below(pin.location.path, normalize_path(location.path));
    });
  }
  if (matches.empty()) {
    co_return make_error(ErrorCode::kNotFound,
                         "no pin is at or below this path; `larkspur pin` lists the pins");
  }
  CO_RETURN_IF_ERROR(co_await release_pins(matches));
  co_return matches;
}

bool Workspace::is_same_upload(const Link& left, const Link& right) const {
  return left == right ||
         (follower_ && follower_->find_current_link(left) == follower_->find_current_link(right));
}

Task<Result<>> Workspace::release_pins(std::vector<PinRecord> pins) {
  for (const PinRecord& pin : pins) {
    CO_RETURN_IF_ERROR(co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                                              std::bind_front(release_pin, *records_, pin)));
  }
  co_return {};
}

}  // namespace larkspur::cache
