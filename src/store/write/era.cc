#include "store/write/era.h"

#include <algorithm>

#include "store/read/snapshot_parts.h"

namespace weir::storage {

void Tally::count(const Stored& stored, int sign) {
  (stored.file ? file_bytes : memory_bytes) += sign * stored.local_bytes();
  if (stored.file) files += sign;
  rows += sign * stored.header().row_count;
  expired_checksum += sign * stored.header().expired_checksum;
  if (!stored.cold) return;
  cold_files += sign;
  cold_bytes += sign * stored.span->size_bytes();
}

Era::Era(std::shared_ptr<Catalog> catalog, uint64_t lineage, Position origin, Forerunner forerunner)
    : catalog_(std::move(catalog)),
      given_lineage_(lineage),
      lineage_(lineage),
      origin_(origin),
      forerunner_(std::move(forerunner)),
      floor_{.boundary = {.position = origin}},
      sealed_(floor_),
      applied_(floor_),
      early_(origin.value > 0 ? std::make_unique<EarlyNames>() : nullptr) {}

void Era::close(Position end) {
  end_ = end;
  while (!entries_.empty()) {
    const Range last = entries_.rbegin()->second.stored.range();
    if (last.after < end || last.last <= applied_.position()) break;
    drop_held(last.last);
  }
  retry_names();
  ++version_;
}

void Era::stop_expecting(const SpanHeader& header) {
  expected_.erase(std::ranges::find(expected_, header));
}

void Era::insert(Arrival arrival, bool durable) {
  const SpanHeader& header = arrival.stored.header();
  const Range range = range_of(header);
  const Entry* cover = covering(range);
  presume_names(arrival);

  const bool needless =
      range.last <= floor_.position() || (end_ && range.after >= *end_) ||
      (cover && !cover->damaged && (cover->stored.file || cover->stored.range() != range));
  if (needless) return retire(arrival.stored);
  lineage_ = header.lineage;
  if (cover && cover->stored.range() != range) {
    patch(arrival.stored);
  } else {
    if (range.last <= applied_.position()) {
      ++rewrites_;
      learn_names(arrival.names);
    }
    put({std::move(arrival), durable});
  }
  advance();
}

void Era::replace(const Stored& merged) {
  const Entry* cover = covering(merged.range());
  if (cover ? cover->stored.range() != merged.range() : merged.range().after < floor_.position()) {
    return retire(merged);
  }
  if (cover && cover->stored.file) ++rewrites_;
  put({{.stored = merged}, true});
  advance();
}

void Era::replace_by_stub(const Stored& file, const Stored& stub) {
  if (!has(file)) return retire(stub);
  if (stub.header() != file.header()) ++rewrites_;
  put({{.stored = stub}, true});
  ++stub_changes_;
  advance();
}

void Era::add_bundle(const Stored& bundle) {
  const Range range = bundle.range();
  if (range.after < floor_.position()) return;
  size_t span_count = 0;
  for (auto next = entries_.upper_bound(range.after);
       next != entries_.end() && next->second.stored.range().overlaps(range); ++next) {
    if (next->second.stored.file) return;
    ++span_count;
  }
  std::erase_if(bundles_,
                [&](const auto& other) { return other.second.stored.range().overlaps(range); });
  bundles_.emplace(range.last, Readable{bundle, span_count});
  ++version_;
}

std::vector<Era::Readable> Era::readable_after(Position position) const {
  std::vector<Readable> spans;
  auto bundle = bundles_.upper_bound(position);
  for (auto next = entries_.upper_bound(position);
       next != entries_.end() && next->first <= applied_.position();) {
    if (bundle == bundles_.end() || next->first <= bundle->second.stored.range().after) {
      spans.push_back({(next++)->second.stored, 1});
    } else {
      spans.push_back(bundle->second);
      next = entries_.upper_bound((bundle++)->first);
    }
  }
  return spans;
}

void Era::put(Entry entry) {
  const Range range = entry.stored.range();
  erase_inside(entries_, range);
  erase_inside(patches_, range);
  std::erase_if(bundles_,
                [&](const auto& bundle) { return bundle.second.stored.range().overlaps(range); });
  if (range.last <= applied_.position()) entry = {{.stored = entry.stored}, true};
  tally_of(range.last).add(entry.stored);
  if (entry.stored.file) added_.push_back(entry.stored);
  entries_.emplace(range.last, std::move(entry));
}

// A peer that has compacted less, or the plant, can only offer a damaged file's parts.
void Era::patch(const Stored& part) {
  const Range range = part.range();
  const Range whole = covering(range)->stored.range();
  const auto earlier = patches_.lower_bound(range.last);
  if (!part.file || (earlier != patches_.end() && earlier->second.stored.range().covers(range))) {
    return retire(part);
  }
  erase_inside(patches_, range);
  patches_.emplace(range.last, Entry{{.stored = part}, true});
  if (std::ranges::any_of(damage(), [&](Range hole) { return hole.overlaps(whole); })) return;

  erase_inside(entries_, whole);
  ++rewrites_;
  for (auto next = patches_.upper_bound(whole.after);
       next != patches_.end() && next->first <= whole.last;) {
    readable_.add(next->second.stored);
    entries_.insert(patches_.extract(next++));
  }
}

void Era::erase_inside(Entries& entries, Range range) {
  for (auto next = entries.upper_bound(range.after);
       next != entries.end() && next->first <= range.last; next = entries.erase(next)) {
    const Stored& stored = next->second.stored;
    if (&entries == &entries_) {
      tally_of(next->first).remove(stored);
      damaged_.erase(next->first);
    }
    retire(stored);
  }
}

void Era::retire(const Stored& stored) {
  if (stored.file) retired_.push_back(stored.file);
}

void Era::mark_durable(std::span<const SpanPtr> spans) {
  for (const SpanPtr& span : spans) {
    const auto found = entries_.find(span->header().last.position);
    if (found != entries_.end() && found->second.stored.span == span) found->second.durable = true;
  }
  advance();
}

bool Era::has(const Stored& stored) const {
  const auto found = entries_.find(stored.range().last);
  return found != entries_.end() && found->second.stored.span == stored.span;
}

Era::Entry* Era::entry_of(const Stored& stored) {
  return has(stored) ? &entries_.at(stored.range().last) : nullptr;
}

void Era::mark_damaged(const Stored& stored) {
  Entry* entry = entry_of(stored);
  if (!entry) return;
  entry->proved = true;
  entry->outdated = false;
  mark_unreadable(stored);
  drop_held(stored.range().last);
}

void Era::mark_outdated(const Stored& stored) {
  const Entry* before = entry_of(stored);
  const bool is_sound = before && (!before->damaged || before->outdated);
  mark_damaged(stored);
  if (Entry* entry = entry_of(stored)) entry->outdated = is_sound;
}

size_t Era::outdated_count() const {
  return std::ranges::count_if(damaged_,
                               [this](Position last) { return entries_.at(last).outdated; });
}

void Era::mark_unreadable(const Stored& stored) {
  Entry* entry = entry_of(stored);
  if (!entry || stored.range().last > applied_.position()) return;
  entry->damaged = true;
  damaged_.insert(stored.range().last);
}

void Era::set_object_lost(const Stored& stored, bool is_lost) {
  Entry* entry = entry_of(stored);
  if (!entry || (!std::exchange(entry->object_lost, is_lost) && !is_lost)) return;
  is_lost ? mark_unreadable(stored) : mark_readable(stored);
}

void Era::mark_readable(const Stored& stored) {
  Entry* entry = entry_of(stored);
  if (!entry || entry->proved || entry->object_lost) return;
  entry->damaged = false;
  damaged_.erase(stored.range().last);
  erase_inside(patches_, stored.range());
}

void Era::drop_held(Position last) {
  if (last <= applied_.position()) return;
  erase_inside(entries_, {last - 1, last});
  ++version_;
}

std::vector<Stored> Era::take_held(const std::function<bool(const SpanHeader&)>& chosen) {
  std::vector<Stored> taken;
  for (auto next = entries_.upper_bound(reach()); next != entries_.end(); ++next) {
    if (chosen(next->second.stored.header())) taken.push_back(next->second.stored);
  }
  for (const Stored& stored : taken) drop_held(stored.range().last);
  if (entries_.empty() && applied_.position() == origin_) lineage_ = given_lineage_;
  return taken;
}

int64_t Era::wall_by_present_clock(const Boundary& boundary) const {
  const Boundary& present = applied_.boundary;
  const __int128 wall_ns =
      __int128{present.wall_ns} - present.log_time.count() + boundary.log_time.count();
  return static_cast<int64_t>(std::clamp<__int128>(wall_ns, INT64_MIN, INT64_MAX));
}

int64_t Era::ahead_after_ns(const Boundary& written) const {
  return plausible_until(std::min(written.wall_ns, wall_by_present_clock(written)));
}

int64_t Era::plausible_through_ns(const Boundary& written) const {
  return plausible_until(std::max(written.wall_ns, wall_by_present_clock(written)));
}

Ledger Era::ledger_at(const Mark& floor) const {
  Ledger ledger{.lineage = lineage_,
                .floor = floor,
                .erased_ahead = *erased_ahead_,
                .dropped_through_ns = dropped_through_ns_};
  ledger.first_uses = first_uses_;
  ledger.epoch_ends = *epoch_ends_;
  ledger.notes = notes()->through(floor.position());
  return ledger;
}

void Era::raise_floor(const Ledger& ledger) {
  const Position position = ledger.floor.position();
  learn_first_uses(ledger);
  // A folder that a backup has set aside may begin at the origin. Its files rely on these names.
  if (position == origin_ && position == applied_.position()) learn_names(ledger.names);
  if (position <= floor_.position()) return;
  lineage_ = ledger.lineage;
  floor_ = ledger.floor;
  erased_ahead_ = std::make_shared<std::vector<StampedAhead>>(ledger.erased_ahead);
  epoch_ends_ = std::make_shared<std::vector<Boundary>>(ledger.epoch_ends);
  erase_inside(entries_, {Position{}, position});
  erase_inside(patches_, {Position{}, position});
  std::erase_if(bundles_,
                [&](const auto& bundle) { return bundle.second.stored.range().after < position; });
  ++rewrites_;
  if (position > sealed_.position()) sealed_ = floor_;
  if (position > applied_.position()) {
    learn_names(ledger.names);
    admit_early_names(floor_.series);
    early_.reset();
    learn_notes(ledger.notes);
    applied_ = floor_;
    // Nothing else has shown that a held span here continues the ledger's history.
    const auto next = entries_.begin();
    if (next != entries_.end() && next->second.stored.range().after <= position &&
        start_of(next->second.stored.header()) != floor_) {
      drop_held(next->first);
    }
  }
  dropped_through_ns_ = ledger.dropped_through_ns.value_or(plausible_through_ns(floor_.boundary));
  advance();
}

void Era::advance() {
  for (auto next = entries_.upper_bound(applied_.position()); next != entries_.end(); ++next) {
    Entry& entry = next->second;
    if (entry.stored.range().after > applied_.position()) break;
    admit_early_names(entry.stored.header().series_before);
    if (!entry.unnamed.empty()) bear_out_by_the_run_from(next);
    name_for_next_span(entry.unnamed);
    if (!entry.durable || !entry.unnamed.empty()) break;
    if (repeats_a_name(entry.names)) {
      drop_held(next->first);
      break;
    }
    bear_out(entry);
    learn_names(std::exchange(entry.names, {}), &entry.stored.header());
    learn_notes(std::exchange(entry.notes, {}));
    held_.remove(entry.stored);
    readable_.add(entry.stored);
    applied_ = end_of(entry.stored.header());
    early_.reset();
  }
  for (auto next = entries_.upper_bound(sealed_.position());
       next != entries_.end() && next->first <= applied_.position() && next->second.stored.file;
       ++next) {
    sealed_ = end_of(next->second.stored.header());
  }
  ++version_;
}

void Era::learn_notes(const SpanNotes& notes) {
  const size_t deletions = this->notes()->deletions.size();
  notes_.add(notes, applied_.position());
  if (this->notes()->deletions.size() != deletions) ++rewrites_;
}

}  // namespace weir::storage
