#include "relay/inbox.h"

#include <poll.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <map>

namespace weir {
namespace {

namespace stdfs = std::filesystem;

// Notifications only hasten the next look: they miss remote writes, and may not be available.
constexpr int kLookEveryMs = 20;

std::set<std::string> paths_in(const std::vector<std::string>& folders, FileSystem& fs) {
  std::set<std::string> paths;
  for (const std::string& folder : folders) {
    for (const std::string& name : fs.list(folder).value_or(std::vector<std::string>())) {
      if (name.starts_with('.') || name.ends_with(kTemporarySuffix)) continue;
      paths.insert(stdfs::path(folder) / name);
    }
  }
  return paths;
}

}  // namespace

Inbox::Inbox(Environment environment, std::vector<std::string> folders, Relay& relay)
    : runtime_(environment.runtime),
      fs_(environment.fs),
      folders_(std::move(folders)),
      relay_(relay),
      notifications_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  for (const std::string& folder : folders_) {
    ::inotify_add_watch(notifications_, folder.c_str(), IN_MOVED_TO);
  }
  watcher_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
}

Inbox::~Inbox() {
  watcher_ = {};
  ::close(notifications_);
}

void Inbox::watch(const std::stop_token& stop) {
  Duration last_scan = runtime_.now();
  while (!stop.stop_requested()) {
    wait_for_arrival();
    if (runtime_.now() - last_scan < from_seconds(relay_.faults().scan_s)) continue;
    last_scan = runtime_.now();
    if (relay_.faults().mode != DiodeMode::stall) scan();
  }
}

void Inbox::wait_for_arrival() {
  pollfd wanted = {.fd = notifications_, .events = POLLIN};
  ::poll(&wanted, 1, kLookEveryMs);
  std::array<char, 4096> events;
  while (::read(notifications_, events.data(), events.size()) > 0) {
  }
}

void Inbox::scan() {
  if (held_ && !offer_held()) return;
  const std::set<std::string> present = paths_in(folders_, fs_);
  std::erase_if(left_behind_, [&](const std::string& path) { return !present.contains(path); });
  const std::set<std::string> found_before = std::exchange(last_found_, present);
  const DiodeFaults faults = relay_.faults();
  std::multimap<stdfs::file_time_type, std::string> oldest_first;
  for (const std::string& path : present) {
    std::error_code gone;
    if (left_behind_.contains(path) || !stdfs::is_regular_file(path, gone)) continue;
    if (faults.two_scans && !found_before.contains(path)) continue;
    oldest_first.emplace(stdfs::last_write_time(path, gone), path);
  }

  const bool deletes = !faults.never_delete;
  const auto cleared = [&](const std::string& path) { return deletes && fs_.remove(path).ok(); };
  std::erase_if(left_behind_, cleared);
  for (const auto& [written, path] : oldest_first) {
    if (!offer(path)) return;
    if (!cleared(path)) left_behind_.insert(path);
  }
}

// The file is read while the one before it is on the wire, and stays in the folder until its turn.
bool Inbox::offer(const std::string& path) {
  std::error_code gone;
  if (stdfs::file_size(path, gone) > Relay::kFileBytesMax) return true;
  Result<std::string> contents = read_file(fs_, path);
  if (!contents.ok()) return true;
  if (!relay_.faults().never_delete) {
    return relay_.take(stdfs::path(path).filename(), *std::move(contents), 10s);
  }
  held_.emplace(path, *std::move(contents));
  return offer_held();
}

bool Inbox::offer_held() {
  if (!relay_.take(stdfs::path(held_->first).filename(), held_->second, 10s)) return false;
  left_behind_.insert(held_->first);
  held_.reset();
  return true;
}

}  // namespace weir
