#include "gateway/reception/landing_scanner.h"

#include <algorithm>

#include "gateway/upload.h"
#include "link/outbox/outbox.h"

namespace weir::gateway {
namespace {

// Looking into a file costs a read, so a long backlog is found over several polls.
constexpr size_t kLooksPerScanMax = 2048;
// A shorter file may be anybody's marker or lock.
constexpr size_t kTellingBytes = 3;
// Watching a file reads all of it.
constexpr Duration kWatchEvery = 100ms;
constexpr Duration kLookAgainAfter = 1s;  // at a file that shows nothing of whose it is

// Diodes and upload tools that write under another name first use one of these.
bool has_temporary_name(const std::string& name) {
  return std::ranges::any_of(std::array{".tmp", ".part", ".filepart"},
                             [&](const char* suffix) { return name.ends_with(suffix); });
}

// A diode may carry other programs' files too. Ours may be renamed, cut short or have a wrong byte.
bool may_be_ours(const std::string& name, std::string_view start) {
  if (name.ends_with(kDiodeFileSuffix)) return true;
  if (start.size() < kTellingBytes) return false;
  if (start.size() < kDiodeFileMagic.size()) return kDiodeFileMagic.starts_with(start);
  size_t wrong = 0;
  for (size_t i = 0; i < kDiodeFileMagic.size(); ++i)
    wrong += start[i] != kDiodeFileMagic[i] ? 1 : 0;
  return wrong <= 1;
}

}  // namespace

LandingScanner::Scan LandingScanner::scan() {
  const Duration began = runtime_.now();
  if (!std::exchange(made_folder_, true)) fs_.make_folder(options_.folder).IgnoreError();
  const Result<std::vector<std::string>> names = fs_.list(options_.folder);
  if (!names.ok()) return {.status = names.status()};
  Scan scan{.took = runtime_.now() - began};

  std::erase_if(entries_, [&](const auto& entry) {
    return !std::ranges::binary_search(*names, entry.first);
  });
  const bool pile = names->size() - entries_.size() > kFreshFilesMax;
  size_t looks = 0;
  for (const std::string& name : *names) {
    Entry& entry = entries_.try_emplace(name, Entry{.backlog = pile}).first->second;
    if (!entry.fault.ok() && began - entry.failed_at >= options_.settle) scan.status = entry.fault;
    if (entry.passed_on || entry.foreign || name.starts_with('.')) continue;
    if (entry.backlog && ++looks > kLooksPerScanMax) continue;
    // What cannot be read, such as a folder, is never ready, and so is never removed.
    const Result<bool> ready = is_ready(name, entry);
    if (name.ends_with(kDiodeFileSuffix) || entry.seen) note(entry, ready.status());
    entry.passed_on = ready.value_or(false);
    if (!entry.passed_on) continue;
    (entry.backlog ? scan.backlog : scan.fresh).push_back({name, entry.source, has_settled(entry)});
  }
  return scan;
}

void LandingScanner::watch(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  found->second.passed_on = false;
  found->second.changed_since_taken = false;
  found->second.watched_at = Duration{};
}

void LandingScanner::note(const std::string& name, const Status& outcome) {
  if (const auto found = entries_.find(name); found != entries_.end()) note(found->second, outcome);
}

void LandingScanner::note(Entry& entry, const Status& outcome) {
  if (entry.fault.ok()) entry.failed_at = runtime_.now();
  entry.fault = outcome;
}

bool LandingScanner::has_settled(const Entry& entry) const {
  return runtime_.now() - entry.changed_at >= options_.settle;
}

Result<bool> LandingScanner::is_ready(const std::string& name, Entry& entry) {
  if (runtime_.now() < entry.look_at) return false;
  if (entry.watched_at && runtime_.now() - *entry.watched_at < kWatchEvery) return false;
  WEIR_ASSIGN(const auto file, fs_.open(options_.folder + "/" + name, OpenMode::read));
  WEIR_ASSIGN(const uint64_t size, file->size());
  WEIR_ASSIGN(const std::string start,
              entry.watched_at ? file->read(0, std::min(size, kFileBytesMax)) : read_start(*file));
  const uint64_t seen = checksum(start, size);
  const bool changed = std::exchange(entry.seen, seen) != seen;
  if (changed) entry.changed_at = runtime_.now();
  const FileHead head = read_head_unverified(start);
  entry.source = head.source;
  // An exported file waits for the replicas, which a fresh file must never do.
  entry.backlog |= head.manifest.standing == Standing::exported;
  if (entry.watched_at) {
    entry.watched_at = runtime_.now();
    entry.changed_since_taken |= changed;
    return has_settled(entry) || (entry.changed_since_taken && !changed);
  }
  if (has_settled(entry)) {
    if (may_be_ours(name, start)) return true;
    // Under another name, a file that is empty or all zeros may yet become one of ours.
    entry.foreign =
        start.find_first_not_of('\0') != start.npos && !kDiodeFileMagic.starts_with(start);
    entry.look_at = runtime_.now() + kLookAgainAfter;
    return false;
  }
  return !head.rejection && size >= head.file_bytes && !has_temporary_name(name);
}

}  // namespace weir::gateway
