#include "client/cache/workspace.hpp"

#include "client/archive/mount_point_log.hpp"
#include "client/cache/pin_replacement.hpp"
#include "client/catalog/location.hpp"
#include "client/home/pasted_text.hpp"

namespace larkspur::cache {
namespace {

// Longer than one attempt to read the ledger's catalog.
constexpr Duration kPinnedNameTimeout = 7s;
// Longer than a drive takes to spin up.
constexpr Duration kOpenTimeout = 15s;
// With the kernel's cache, a name then follows its project within 15 s.
constexpr Duration kMaxCatalogAge = CatalogFollower::kPollInterval + 1s;
// Bounds the load on the ledger from requests for unknown names.
constexpr Duration kMinPollInterval = 1s;
constexpr Duration kMinCatalogTimeout = 20s;
constexpr Duration kSettingsInterval = 1s;
constexpr int kMaxAdvanceAttemptCount = 30;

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
  Result<std::shared_ptr<DiskCache>> disk = nullptr;
  if (settings.capacity_bytes > 0) {
    RETURN_IF_ERROR(MountPointLog(home).check_and_add_drive(settings.directory));
    if (options.directory) RETURN_IF_ERROR(ensure_directory(settings.directory));
    disk = DiskCache::open(settings);
  }
  // A mistyped directory must not take the pins out of later commands.
  if (!disk && disk.error().code != ErrorCode::kDiskFull) return disk;
  if (records && (options.directory || options.capacity_bytes)) {
    if (const Result<> written = records->write_settings(settings); !written)
      spdlog::warn("{}", written.error().message);
  }
  return disk;
}

// Returns null unless the home's settings name a cache that a server with `options` uses.
Result<std::shared_ptr<DiskCache>> reopen_disk(const std::filesystem::path& home,
                                               const CacheOptions& options) {
  const HomeRecords records(home);
  const CacheSettings settings = records.read_settings(options);
  if (settings.capacity_bytes == 0 || settings.directory != records.read_settings({}).directory)
    return nullptr;
  RETURN_IF_ERROR(MountPointLog(home).check_and_add_drive(settings.directory));
  return DiskCache::open(settings);
}

std::string normalize_path(std::string_view path) {
  return fmt::to_string(fmt::join(split_path(path), "/"));
}

}  // namespace

Task<std::unique_ptr<Workspace>> Workspace::open(Job& job,
                                                 std::optional<std::filesystem::path> home,
                                                 Catalog* catalog, CacheOptions options) {
  std::optional<HomeRecords> records = open_records(home);
  std::string settings_bytes = records ? records->read_settings_bytes() : "";
  auto disk = co_await run_with_timeout(
      job.get_loop(), kOpenTimeout,
      run_offloaded(job.get_loop(), WorkKind::kBlockingIo,
                    std::bind_front(open_disk, records, home.value_or(""), options)));
  if (!disk && disk.error().code == ErrorCode::kTimeout)
    disk.error().message.insert(0, "the cache's directory does not answer: ");
  if (!disk) {
    spdlog::warn("the cache is unusable: {}", disk.error().message);
  } else if (*disk == nullptr) {
    disk = make_error(ErrorCode::kInvalidArgument, "the cache is off; pass --cache-size");
  }
  auto workspace = std::make_unique<Workspace>(job, records, catalog, std::move(disk));
  if (records && job.get_options().is_server) {
    workspace->tasks_.spawn(
        workspace->follow_settings(*home, std::move(options), std::move(settings_bytes)));
  }
  co_return workspace;
}

Workspace::Workspace(Job& job, std::optional<HomeRecords> records, Catalog* catalog,
                     Result<std::shared_ptr<DiskCache>> disk)
    : job_(job),
      catalog_(catalog),
      records_(std::move(records)),
      disk_(std::move(disk)),
      source_(job.get_loop(), job, nullptr),
      reader_(job.get_loop(), source_) {
  if (catalog != nullptr) {
    follower_.emplace(job.get_session(), *catalog, kMinPollInterval);
  }
  if (disk_) use_disk(*disk_);
}

void Workspace::use_disk(std::shared_ptr<DiskCache> disk) {
  disk_ = disk;
  source_.replace_disk(disk);
  if (!records_) return;
  pinner_ = std::make_shared<Pinner>(job_.get_loop(), source_, std::move(disk), *records_);
  if (follower_)
    versions_ = std::make_shared<VersionSelector>(job_.get_loop(), job_, *follower_, pinner_);
}

Task<> Workspace::follow_settings(std::filesystem::path home, CacheOptions options,
                                  std::string settings_bytes) {
  EventLoop& loop = job_.get_loop();
  while (true) {
    co_await sleep_for(loop, kSettingsInterval);
    const std::string bytes = co_await run_offloaded(
        loop, WorkKind::kBlockingIo, std::bind_front(&HomeRecords::read_settings_bytes, *records_));
    if (std::exchange(settings_bytes, bytes) == bytes) continue;
    const auto disk = co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                             std::bind_front(reopen_disk, home, options));
    if (!disk) {
      spdlog::warn("the home's new cache is unusable: {}", disk.error().message);
    } else if (*disk && (!disk_ || (*disk_)->get_settings() != (*disk)->get_settings())) {
      use_disk(*disk);
      // The pins of the new cache advance without a further request.
      if (follower_ && follower_->is_synchronized()) versions_->start_advancing();
    }
  }
}

bool Workspace::is_name(const std::string& text) const {
  return follower_ && !parse_pasted_link(text);
}

Task<Result<LinkPath>> Workspace::resolve_text(std::string text) {
  if (!is_name(text)) co_return co_await resolve_link(reader_, std::move(text));
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_name(std::move(text)));
  location.link = co_await select_version(location.link);
  co_return location;
}

Task<Result<>> Workspace::wait_for_records(Duration max_age) {
  return follower_->wait_for_records(
      max_age, std::max(job_.get_options().retry_duration.value_or(0s), kMinCatalogTimeout));
}

Task<Result<LinkPath>> Workspace::resolve_listed_name(std::string text) {
  const TimePoint start_time = job_.get_loop().get_time();
  CO_RETURN_IF_ERROR(co_await wait_for_records(kMaxCatalogAge));
  if (const auto location = co_await follower_->resolve_name(text)) co_return location;
  // Another computer may just have created the project.
  CO_RETURN_IF_ERROR(co_await wait_for_records(job_.get_loop().get_time() - start_time));
  co_return co_await follower_->resolve_name(std::move(text));
}

// Without the network, a catalog may be unable to validate the home's records.
Task<Result<LinkPath>> Workspace::resolve_name(std::string text) {
  EventLoop& loop = job_.get_loop();
  std::optional<Result<LinkPath>> location;
  Condition resolved(loop);
  Task<> resolution = store_result(resolve_listed_name(text), location, resolved);
  resolution.start();
  // Only the first requests wait for the catalog before they use a pin.
  if (!first_name_time_) first_name_time_ = loop.get_time();
  for (Duration timeout = *first_name_time_ + kPinnedNameTimeout - loop.get_time();; timeout = 1s) {
    const bool has_ended =
        co_await wait_until(loop, resolved, timeout, [&] { return location.has_value(); });
    if (has_ended && (*location || !is_temporary(location->error().code))) co_return *location;
    if (follower_->is_ledger_unreachable()) {
      if (const auto pinned = co_await find_pinned_name(text)) co_return *pinned;
    }
    if (has_ended) co_return *location;
  }
}

Task<std::optional<LinkPath>> Workspace::find_pinned_name(std::string text) {
  const std::string name = text.substr(0, text.find('/'));
  for (const PinRecord& pin : co_await list_pins()) {
    if (!pin.is_complete || pin.account != get_account() || name.empty() ||
        !is_at_or_below(pin.name, name))
      continue;
    const Link link = follower_->find_pinned_project(pin).value_or(pin.offline_link);
    if (const auto location = LinkPath::from_text(link.to_text() + text.substr(name.size())))
      co_return *location;
  }
  co_return std::nullopt;
}

Task<Result<LinkPath>> Workspace::resolve_followed_name(FollowedName& name) {
  if (name.project_id) {
    CO_RETURN_IF_ERROR(co_await wait_for_records(kMaxCatalogAge));
    const CatalogSnapshot snapshot = follower_->get_snapshot();
    if (const auto project = snapshot.get_index().find_project(*name.project_id)) {
      if (!follower_->is_ledger_unreachable()) {
        CO_RETURN_IF_ERROR(snapshot.check_current());
        CO_RETURN_IF_ERROR(snapshot.get_index().check_decided(project->link()));
      }
      co_return LinkPath::from_text(
          project->link() + name.text.substr(std::min(name.text.find('/'), name.text.size())));
    }
  }
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_name(name.text));
  if (follower_->is_synchronized())
    name.project_id =
        follower_->get_snapshot().get_index().find_project_id(location.link.to_text());
  co_return location;
}

Task<Result<Entry>> Workspace::open_current_entry(FollowedName& name) {
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_followed_name(name));
  location.link = co_await select_version(location.link);
  co_return co_await reader_.open_entry(std::move(location));
}

std::string Workspace::get_account() const {
  return job_.get_secret().derive_account_id().to_text();
}

Task<Link> Workspace::select_version(Link current_link) {
  const std::shared_ptr<VersionSelector> versions = versions_;
  if (!versions) co_return current_link;
  co_return co_await versions->select_version(current_link);
}

Task<std::vector<PinRecord>> Workspace::list_pins() const {
  return run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                       std::bind_front(&HomeRecords::list_pins, *records_));
}

Task<std::vector<PinRecord>> Workspace::check_pins() const {
  std::vector<PinRecord> pins = co_await list_pins();
  // A cache that has not answered at the start would block this too.
  const bool is_hanging = !disk_ && disk_.error().code == ErrorCode::kTimeout;
  const auto is_usable = [records = *records_](const PinRecord& pin) {
    // A server may just have advanced it.
    return has_pinned_chunks(pin) || has_pinned_chunks(records.reread_pin(pin).value_or(pin));
  };
  for (PinRecord& pin : pins) {
    if (is_hanging) pin.is_complete = false;
    if (!pin.is_complete) continue;
    pin.is_complete = co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                                             std::bind_front(is_usable, pin));
  }
  co_return pins;
}

Task<Result<PinRecord>> Workspace::pin_path(std::string text) {
  CO_RETURN_IF_ERROR(disk_);
  // Unlike resolve_text, it never gives an outdated version.
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(job_, catalog_, text));
  const std::optional<ProjectId> project_id =
      is_name(text) ? catalog_->get_snapshot().get_index().find_project_id(location.link.to_text())
                    : std::nullopt;
  location.path = normalize_path(location.path);
  CO_ASSIGN_OR_RETURN(const Entry root, co_await reader_.open_entry({.link = location.link}));
  CO_ASSIGN_OR_RETURN(const Entry entry, co_await reader_.open_entry(location));
  PinRecord pin{.id = encode_hex(job_.get_random().generate_bytes(16)),
                .account = get_account(),
                .name = normalize_path(is_name(text) ? text : describe_link(root, location)),
                .location = location,
                .offline_link = location.link,
                .cache_directory = (*disk_)->get_settings().directory,
                .size = entry.get_totals().size,
                .project_id = project_id};
  // Without a network, no version would have both this pin and one that cannot advance.
  CO_RETURN_IF_ERROR(co_await advance_pins(follower_->find_current_link(location.link)));
  std::vector<PinRecord> replaced_pins;
  for (const PinRecord& other : co_await list_pins()) {
    if (other.location.path != location.path || is_link_pin(other) != is_link_pin(pin) ||
        !is_pin_of_upload(other, location.link))
      continue;
    if (other.location.link == location.link && other.cache_directory == pin.cache_directory) {
      pin.id = other.id;
      pin.is_complete = other.is_complete;
    } else if (other.location.link == location.link || !is_link_pin(other)) {
      replaced_pins.push_back(other);
    }
  }
  CO_RETURN_IF_ERROR(co_await pinner_->create_pin(pin, job_.get_progress()));
  for (const PinRecord& other : replaced_pins) {
    if (co_await has_moved_files(reader_, catalog_->get_snapshot().get_index(), other.location,
                                 location.link))
      continue;
    CO_RETURN_IF_ERROR(co_await release_pins(std::vector(1, other)));
    job_.log_notice("this pin replaces the earlier pin of '{}'", other.name);
  }
  // The project may have changed while the files were fetched.
  // Without the ledger, the pin is complete at the version that the home knows.
  if (is_name(text)) {
    CO_RETURN_IF_ERROR(co_await wait_for_records(0s));
  }
  CO_RETURN_IF_ERROR(co_await advance_pins(follower_->find_current_link(location.link)));
  pin.is_complete = true;
  co_return pin;
}

Task<Result<>> Workspace::advance_pins(Link link) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<> result = co_await try_advance_pins(link);
    if (result || result.error().code != ErrorCode::kBusy ||
        attempt_count == kMaxAdvanceAttemptCount)
      co_return result;
    co_await sleep_for(job_.get_loop(), 1s);
  }
}

Task<Result<>> Workspace::try_advance_pins(Link link) {
  for (const PinRecord& pin : co_await pinner_->list_complete_pins()) {
    if (pin.offline_link != link && follower_->find_pinned_project(pin) == link)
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
      return is_pin_of_upload(pin, location.link) &&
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

bool Workspace::is_pin_of_upload(const PinRecord& pin, const Link& link) const {
  if (!follower_) return pin.location.link == link;
  const Link current_link = follower_->find_current_link(link);
  if (follower_->find_pinned_project(pin) == current_link) return true;
  if (pin.location.link != link) return false;
  if (is_link_pin(pin)) return true;
  // The catalog may lack `offline_link`, or list no upload for it.
  PinRecord initial_pin = pin;
  initial_pin.offline_link = link;
  return catalog_->get_snapshot().get_index().list_continuations(link.to_text()).size() <= 1 &&
         follower_->find_pinned_project(initial_pin) == current_link;
}

Task<Result<>> Workspace::release_pins(std::vector<PinRecord> pins) {
  for (const PinRecord& pin : pins) {
    CO_RETURN_IF_ERROR(co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                                              std::bind_front(release_pin, *records_, pin)));
  }
  co_return {};
}

}  // namespace larkspur::cache
