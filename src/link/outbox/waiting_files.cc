#include "link/outbox/waiting_files.h"

#include <algorithm>
#include <utility>

namespace weir {
namespace {

constexpr Duration kPassedOverLife = 5min;
constexpr Duration kHeldAgainMax = 30s;
constexpr Duration kReadPauseMax = 150s;  // two of the slowest pick-ups

}  // namespace

// Takes the files that are still read out of `listed`. One that turns out to have been only opened
// by a scan waits again.
void WaitingFiles::review_read(Listed& listed, Duration now) {
  std::vector<Entry> unread;
  std::erase_if(read_, [&](const Entry& entry) {
    const auto file = listed.find(entry.name);
    if (file == listed.end()) {
      note_gone(entry, now);
    } else if (file->second) {
      listed.erase(file);
      return false;
    } else {
      unread.push_back({entry.name, entry.bytes, now, false, entry.since});
    }
    return true;
  });
  std::ranges::sort(unread, {}, &Entry::name);
  entries_.insert(entries_.begin(), unread.begin(), unread.end());
}

// Of a file that has just been read. If it was opened before, that may have been the diode's read
// after all, and this a person's. To hold all such files anew would fill the outbox for as long.
Duration WaitingFiles::held_since(const Entry& entry, Duration now) const {
  const Duration spared = std::max(remove_after_.value_or(0s) - kHeldAgainMax, Duration{});
  return std::max(entry.opened_at.value_or(now), now - spared);
}

TakenFiles WaitingFiles::forget_taken(const std::vector<OutboxFile>& listing, Duration now) {
  const Duration unseen = now - std::exchange(listed_at_, now);
  if (std::exchange(lost_sight_, false) && !sees_takes(now)) {
    for (Entry& entry : entries_) entry.since = std::min(entry.since + unseen, now);
  }
  Listed strangers;
  for (const OutboxFile& file : listing) strangers.emplace(file.name, file.read);
  review_read(strangers, now);
  std::deque<Entry> left;
  TakenFiles taken;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    const auto listed = strangers.extract(entry->name);
    if (listed && !listed.mapped()) {
      entry->passed_over |= taken.files > 0;
      left.push_front(std::move(*entry));
      continue;
    }
    taken.add(
        {1, entry->bytes, entry->bytes, taken.files > 0 ? taken.last_wait : now - entry->since});
    if (!listed) {
      note_gone(*entry, now);
      continue;
    }
    read_.push_back({std::move(entry->name), entry->bytes, held_since(*entry, now)});
    note_read(now);
  }
  // An earlier sender's files are ahead in the queue just the same.
  for (const auto& [name, read] : strangers) {
    (read ? read_ : left).push_back({std::string(name), 0, now});
    if (read) note_read(now);
  }
  entries_ = std::move(left);
  return taken;
}

std::vector<std::string> WaitingFiles::forget_stale(Duration now, Duration take_within) {
  std::vector<std::string> stale;
  const auto expires = [&](const Entry& entry, Duration life) {
    if (now - entry.since >= life) stale.push_back(entry.name);
    return now - entry.since >= life;
  };
  const Duration read_life = remove_after_.value_or(Duration{});
  std::erase_if(read_, [&](const Entry& entry) { return expires(entry, read_life); });
  std::erase_if(entries_, [&](const Entry& entry) {
    if (!sees_takes(now)) return expires(entry, read_life);
    if (entry.opened_at && now - *entry.opened_at < read_life) return false;
    return entry.passed_over && expires(entry, kPassedOverLife);
  });
  // A person may have emptied the outbox.
  if (now - deleted_at_ > take_within) diode_deletes_ = false;
  return stale;
}

// An older file may have been removed by another node of the plant.
void WaitingFiles::note_gone(const Entry& entry, Duration now) {
  if (!remove_after_ || entry.bytes == 0 || now - entry.since > *remove_after_ / 2) return;
  deleted_at_ = now;
  diode_deletes_ = true;
}

void WaitingFiles::note_read(Duration now) {
  const bool paused =
      !read_at_ || now - *read_at_ > std::max(kReadPauseMax, remove_after_.value_or(0s));
  if (paused && !reads_have_lasted()) reading_since_ = now;
  read_at_ = now;
}

// The one who read a few files may not have been the diode, so at first reads count only while they
// go on. Once they have gone on for long, their end means that the diode has stopped.
bool WaitingFiles::sees_takes(Duration now) const {
  if (!remove_after_ || reads_are_trusted_) return true;
  return reads_have_lasted() || (read_at_ && now - *read_at_ < *remove_after_);
}

Duration WaitingFiles::longest_wait(Duration now) const {
  const auto next = std::ranges::find(entries_, false, &Entry::passed_over);
  return next == entries_.end() ? Duration{} : now - next->since;
}

size_t WaitingFiles::count_waiting_for(Duration age, Duration now) const {
  return std::ranges::count_if(
      entries_, [&](const Entry& entry) { return !entry.passed_over && now - entry.since >= age; });
}

std::optional<uint64_t> WaitingFiles::bytes() const {
  if (entries_.empty() && read_.empty()) return std::nullopt;
  uint64_t bytes = 0;
  for (const Entry& entry : entries_) bytes += entry.bytes;
  for (const Entry& entry : read_) bytes += entry.bytes;
  return bytes;
}

}  // namespace weir
