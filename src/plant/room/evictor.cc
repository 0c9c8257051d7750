#include "plant/room/evictor.h"

#include "base/log.h"

namespace weir {
namespace {

// The store's view of the disk is a moment old.
constexpr Duration kEvictionInterval = 2s;
constexpr size_t kEvictedAtOnceMax = 256;
constexpr Duration kAlarmFor = 24h;

}  // namespace

void Evictor::tick(bool is_sending) {
  time_hold_ups(is_sending);
  count_evicted();
  evict_if_full();
  evict_if_beyond_repair();
}

// A code leaves out the gaps that are being resent.
void Evictor::note_resend(Range range) {
  office_waits_after_ = range.after;
  for (const Range& other : sender_.stats().resending) {
    office_waits_after_ = std::min(*office_waits_after_, other.after);
  }
}

// An outbox that fails beside an exhausted disk may be on that disk, and then the link is not to
// blame.
void Evictor::time_hold_ups(bool is_sending) {
  const SenderStats link = sender_.stats();
  const bool held_up = link.stalled || link.sent < replica_.store().sealed().position;
  const bool can_send = is_sending && (sender_.outbox_writable() || !disk_room_.is_exhausted());
  if (!held_up || !can_send) return held_up_.rest();
  if (held_up_.is_new()) {
    // Only a leader whose sender is at work closes a seal. So each file that has not left shows a
    // hold-up, though of no more than one seal's length.
    for (const SpanPtr& file : replica_.store().spans_after(link.sent)) {
      const SpanHeader& header = file->header();
      const Duration end = header.last.log_time;
      held_up_.add(std::max(header.after.log_time, end - budget_.seal_interval()), end);
    }
  }
  // A backlog that is leaving may be that of an outage within the budget, so it gets as long again.
  const Duration allowed = (link.stalled ? 1 : 2) * budget_.outage + 2 * budget_.catch_up;
  if (auto note = held_up_.run(log_time(), allowed)) {
    replica_.submit(encode_entry(Note{kHeldUpRegister, *std::move(note)}), [](const Status&) {});
  }
}

bool Evictor::may_be_evicting() const {
  return evicted_at_ && runtime_.now() - *evicted_at_ < kEvictionInterval;
}

std::vector<SpanPtr> Evictor::oldest_files(size_t count_max) const {
  const Store& store = replica_.store();
  std::vector<SpanPtr> files = store.spans_after(store.floor().position, count_max);
  std::erase_if(files, [&](const SpanPtr& span) {
    return span->header().last.position > store.sealed().position;
  });
  return files;
}

void Evictor::evict(std::span<const SpanPtr> files, std::string_view why) {
  const Position sending_after = sender_.stats().sending_after;
  evicting_needed_.clear();
  for (const SpanPtr& file : files) {
    const Range range = range_of(file->header());
    disk_room_.note_dropped(file);
    if (range.last > sending_after) evicting_needed_.push_back(range);
  }
  log::warning("{}; dropping positions up to {}", why, files.back()->header().last.position);
  evicted_at_ = runtime_.now();
  replica_.store().evict_oldest(files.size());
}

// An eviction may fail, and people choose a node for an export by what it says that it has dropped.
void Evictor::count_evicted() {
  const Position floor = replica_.store().floor().position;
  for (; !evicting_needed_.empty() && evicting_needed_.front().last <= floor;
       evicting_needed_.pop_front()) {
    const Range& range = evicting_needed_.front();
    ++evicted_spans_;
    evicted_needed_ = {evicted_needed_.value_or(range).after, range.last};
  }
}

// The oldest files, up to about `wanted_bytes`. A file that the link has not had its full chance to
// carry is never given up: writes get 503 instead.
std::vector<SpanPtr> Evictor::files_that_may_go(uint64_t wanted_bytes, Position carried) const {
  // A node that is still copying the history has no log time of its own.
  Duration now = log_time();
  for (const NodeName& peer : replica_.reports().peers()) {
    if (const NodeReport* report = replica_.reports().fresh(peer))
      now = std::max(now, report->log_time);
  }
  std::vector<SpanPtr> files = oldest_files(kEvictedAtOnceMax);
  size_t count = 0;
  for (uint64_t bytes = 0; count < files.size() && bytes < wanted_bytes; ++count) {
    const Boundary& last = files[count]->header().last;
    if (disk_room_.is_young(last.log_time, now)) break;
    if (last.position > carried && !held_up_.has_given_up(last.log_time)) break;
    bytes += files[count]->size_bytes();
  }
  files.resize(count);
  return files;
}

// The store has no holes, so in the long run a full node adds one of two things to what its peers
// keep: its stranded files, or the files just before the peers' oldest, in the room that it has
// beyond theirs. It takes whichever is more. With 28 GB stranded, a node of 100 GB beside peers of
// 60 GB gives them up, to add 40 GB. One of 70 GB keeps them, and drops its copies early.
//
// What the peers have at the moment cannot tell the two apart. They drop files in batches, so on
// equal disks too the oldest file here is often a last copy, for a few seconds.
bool Evictor::keeps_more_without_stranded() const {
  const PeerReports& reports = replica_.reports();
  std::optional<uint64_t> peers_bytes;
  for (const NodeName& peer : reports.peers()) {
    // One that is down still has its files, and one whose room is unknown may have as much.
    const NodeReport* report = reports.last(peer);
    if (report == nullptr || !report->capacity_bytes) return false;
    peers_bytes = std::max(peers_bytes, report->capacity_bytes);
  }
  return peers_bytes &&
         disk_room_.capacity_bytes() >= *peers_bytes + replica_.store().stranded().bytes();
}

// Stranded files are on no other node. They go in place of a newer last copy that the node can go
// on keeping, and otherwise only for what the store's files cannot free.
uint64_t Evictor::stranded_bytes_to_drop(uint64_t wanted_bytes, Position carried) const {
  if (replica_.store().stranded().bytes() == 0) return 0;
  for (const SpanPtr& file : oldest_files(1)) {
    const bool is_last_copy = replica_.reports().has_dropped_seal(file->header().last.position);
    if (is_last_copy && keeps_more_without_stranded()) return wanted_bytes;
  }
  const std::vector<SpanPtr> files = files_that_may_go(wanted_bytes, carried);
  for (const SpanPtr& file : files) wanted_bytes -= std::min(wanted_bytes, file->size_bytes());
  return files.size() < kEvictedAtOnceMax ? wanted_bytes : 0;
}

void Evictor::evict_if_full() {
  const uint64_t wanted_bytes = disk_room_.bytes_to_free();
  if (wanted_bytes == 0 || may_be_evicting()) return;
  const SenderStats link = sender_.stats();
  Position carried = std::min(link.sent, link.sending_after);
  const uint64_t stranded_bytes = stranded_bytes_to_drop(wanted_bytes, carried);
  if (stranded_bytes > 0) {
    log::warning("the disk is nearly full; dropping stranded files");
    evicted_at_ = runtime_.now();
    replica_.store().stranded().drop_oldest(stranded_bytes);
  }
  // A resend is a second chance, and holds its files only while there is room for writes.
  if (disk_room_.fits_write(0)) {
    for (const Range& range : link.resending) carried = std::min(carried, range.after);
  }
  const std::vector<SpanPtr> files = files_that_may_go(wanted_bytes - stranded_bytes, carried);
  if (!files.empty()) evict(files, "the disk is nearly full");
}

std::vector<Range> Evictor::damage_beyond_repair() const {
  const PeerReports& reports = replica_.reports();
  if (reports.peers().empty() || replica_.store().stats().damaged_spans == 0) return {};
  std::vector<Range> damaged = replica_.store().proved_damage();
  std::erase_if(damaged, [&](const Range& range) {
    return std::ranges::any_of(reports.peers(), [&](const NodeName& peer) {
      return reports.fresh(peer) == nullptr || reports.fresh(peer)->floor.position < range.last;
    });
  });
  return damaged;
}

// Or reads here would fail for good, and the office would be told that the range can be resent.
// A sound file before it may be the last copy, so only the oldest goes.
void Evictor::evict_if_beyond_repair() {
  const std::vector<Range> damaged = damage_beyond_repair();
  if (damaged.empty() || may_be_evicting()) return;
  const std::vector<SpanPtr> oldest = oldest_files(1);
  if (!oldest.empty() && damaged.front() == range_of(oldest.front()->header())) {
    evict(oldest, "the only copy of the oldest file is damaged");
  }
}

// A resend code shows that the office has all before it. So if it begins in a file that is beyond
// repair, the office may be told that all up to that file's end is gone, and gives up no sound one.
std::optional<Boundary> Evictor::lost_through() const {
  if (!office_waits_after_) return std::nullopt;
  Position lost = *office_waits_after_;
  for (const Range& damaged : damage_beyond_repair()) {
    if (damaged.after <= lost && lost < damaged.last) lost = damaged.last;
  }
  if (lost == *office_waits_after_) return std::nullopt;
  const std::vector<SpanPtr> file = replica_.store().spans_after(lost - 1, 1);
  return file.empty() ? std::nullopt : std::optional(file.front()->header().last);
}

std::optional<Alarm> Evictor::alarm() const {
  if (!evicted_needed_ || runtime_.now() - *evicted_at_ >= kAlarmFor) return std::nullopt;
  return Alarm{"spans_evicted",
               fmt::format("positions {} to {} were dropped, for a full disk or for damage, "
                           "although the link still needed them",
                           evicted_needed_->after + 1, evicted_needed_->last),
               "Restart the diode. If the office lacks the range and no other node has "
               "it, start a new lineage there."};
}

}  // namespace weir
