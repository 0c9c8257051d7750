#include "collect/spool/spool_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/framing.h"
#include "base/wall.h"
#include "lines/line_protocol.h"

namespace weir::spool {
namespace {

constexpr Framing<uint8_t> kProgressFraming{"WEIRSPOOL", 1};
// A plant takes samples that are over an hour from the present for a back-fill.
constexpr Duration kNewAgeMax = 30min;
constexpr Duration kRecentAgeMax = 50min;
constexpr Duration kLiveWaitMax = 5s;
// So much of the disk is left free, and so much is held in a file in case others take that.
constexpr uint64_t kSpareBytes = 256 << 10;
// Keys that share a hash are only called late more often.
constexpr uint32_t kKeyHashes = 1 << 20;

void write_progress(const Progress& progress, ByteWriter& out) {
  out.varint(progress.first);
  out.varint(progress.ends_by_first.size());
  for (const auto& [first, end] : progress.ends_by_first) {
    out.varint(first);
    out.varint(end);
  }
}

Progress read_progress(ByteReader& in) {
  Progress progress{.first = std::max<uint64_t>(in.varint(), 1)};
  for (uint64_t count = in.varint(); count > 0 && in.ok(); --count) {
    const uint64_t first = in.varint();
    progress.ends_by_first[first] = in.varint();
  }
  return progress;
}

// A request whose outcome is unknown may be sent again in smaller parts. So that the first of
// those undoes nothing, no parcel of a request may replace a sample of an earlier one.
class SampleSet {
 public:
  bool add_unless_it_replaces(std::string_view text) {
    std::vector<uint64_t> own;
    Line line;
    for (LineReader reader(text, 1, 0); reader.next(line);) {
      const uint64_t of_key = checksum(line.key, line.time_ns);
      for (const Line::Field& field : line.fields) own.push_back(checksum(field.name, of_key));
    }
    if (std::ranges::any_of(own, [&](uint64_t one) { return hashes_.contains(one); })) return false;
    hashes_.insert(own.begin(), own.end());
    return true;
  }

 private:
  absl::flat_hash_set<uint64_t> hashes_;
};

// Gathers lines into parcels, in their order.
class Packer {
 public:
  void add(const Lines& from, const Line& line, Duration now) {
    if (parcels_.empty() || parcels_.back().first.db != from.db ||
        parcels_.back().second.size() + line.source.size() >= SpoolStore::kParcelBytes) {
      parcels_.emplace_back(Parcel{.db = from.db, .added_at = now}, "");
    }
    auto& [parcel, text] = parcels_.back();
    (text += line.source) += '\n';
    parcel.is_promised |= from.is_promised;
    parcel.oldest_ns = std::min(parcel.oldest_ns, line.time_ns);
    parcel.newest_ns = std::max(parcel.newest_ns, line.time_ns);
    parcel.text_bytes = text.size();
    ++parcel.line_count;
  }

  Status write(RecordLane& lane, uint64_t after) {
    for (auto& [parcel, text] : parcels_) {
      parcel.after = after;
      WEIR_TRY(lane.append(std::move(parcel), text));
    }
    return parcels_.empty() ? ok() : lane.sync();
  }

 private:
  std::vector<std::pair<Parcel, std::string>> parcels_;
};

}  // namespace

Status SpoolStore::open() {
  if (lanes_) return ok();
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_ASSIGN(const DiskSpace disk, fs_.space(folder_));
  const Result<std::string> file =
      progress_.empty() ? read_file(fs_, folder_ + "/progress") : progress_;
  if (!absl::IsNotFound(file.status())) WEIR_TRY(file.status());
  // Without it, all that the logs hold is sent again.
  const Result<std::string_view> body =
      kProgressFraming.unwrap(file.ok() ? *file : std::string_view(), "the spool's progress");
  if (absl::IsUnimplemented(body.status())) return body.status();
  ByteReader in(body.value_or(""));
  uint64_t damaged = 0;
  const auto open_lane = [&](const char* name) {
    // Each segment is an open file, and room comes free a segment at a time.
    const uint64_t segment_bytes =
        std::clamp<uint64_t>(std::min(bytes_max_, disk.total_bytes) / 512, 64 << 10, 64 << 20);
    return RecordLane::open(fs_, {.folder = folder_ + name, .segment_bytes = segment_bytes},
                            read_progress(in), damaged);
  };
  WEIR_ASSIGN(RecordLane fresh, open_lane("/new"));
  WEIR_ASSIGN(RecordLane late, open_lane("/late"));
  losses_.add(Loss::damaged_stretches_of_spool, damaged);
  lanes_ = {std::move(fresh), std::move(late)};
  recent_from_ = 0;
  live_from_ = lanes_->fresh.end();
  for (const RecordLane* lane : {&lanes_->fresh, &lanes_->late}) {
    for (uint64_t number = lane->first(); number < lane->end(); ++number) {
      found_latest_ns_ = std::max(found_latest_ns_, lane->at(number).newest_ns);
    }
  }
  return ok();
}

uint64_t SpoolStore::waiting_bytes() const {
  return lanes_ ? lanes_->fresh.waiting_bytes() + lanes_->late.waiting_bytes() : waited_bytes_;
}

void SpoolStore::close() {
  waited_bytes_ = waiting_bytes();
  lanes_.reset();
}

Result<bool> SpoolStore::make_room(uint64_t bytes) {
  const auto fits = [&]() -> Result<bool> {
    if (lanes_->fresh.held_bytes() + lanes_->late.held_bytes() + bytes > bytes_max_) return false;
    WEIR_ASSIGN(const DiskSpace disk, fs_.space(folder_));
    return disk.free_bytes >= bytes + 2 * kSpareBytes;
  };
  for (RecordLane* lane : {&lanes_->late, &lanes_->fresh}) {
    while (bytes <= bytes_max_ && lane->first() < lane->end() &&
           !lane->at(lane->first()).is_promised) {
      if (Result<bool> has_room = fits(); !has_room.ok() || *has_room) return has_room;
      losses_.add(Loss::unspooled_lines, lane->at(lane->first()).line_count);
      lane->finish(lane->first());
      WEIR_TRY(lane->trim());
    }
  }
  return fits();
}

void SpoolStore::forget_times_if_idle() {
  if (waiting_bytes() > 0) return;
  latest_ns_.clear();
  found_latest_ns_ = INT64_MIN;
}

bool SpoolStore::is_new(std::string_view key, int64_t time_ns, Now now) {
  int64_t& latest_ns =
      latest_ns_.try_emplace(checksum(key) % kKeyHashes, found_latest_ns_).first->second;
  if (time_ns <= std::max(latest_ns, found_latest_ns_)) return false;
  latest_ns = time_ns;
  return time_ns > add_saturating(now.wall_ns, -kNewAgeMax.count()) &&
         time_ns < add_saturating(now.wall_ns, kNewAgeMax.count());
}

Status SpoolStore::append(std::span<Lines> all, Now now) {
  WEIR_TRY(open());
  forget_times_if_idle();
  Packer fresh;
  Packer late;
  uint64_t bytes = 0;
  for (Lines& lines : all) {
    WEIR_ASSIGN(const bool has_room, make_room(bytes + lines.text.size()));
    if (!has_room) {
      lines.outcome = no_space("the spool is full, or its disk");
      continue;
    }
    bytes += lines.text.size();
    Line line;
    for (LineReader reader(lines.text, 1, now.wall_ns); reader.next(line);) {
      if (line.fault != nullptr) {
        losses_.add(Loss::refused_lines);
      } else {
        (is_new(line.key, line.time_ns, now) ? fresh : late).add(lines, line, now.steady);
      }
    }
  }
  if (bytes > 0 && !has_reserve_) {
    WEIR_TRY(publish_file(fs_, folder_ + "/reserve", std::string(kSpareBytes, '\0')));
    has_reserve_ = true;
  }
  WEIR_TRY(fresh.write(lanes_->fresh, 0));
  return late.write(lanes_->late, lanes_->fresh.end());
}

void SpoolStore::add(std::span<Lines> all, Now now) {
  const Status written = append(all, now);
  if (!written.ok()) close();
  for (Lines& lines : all) {
    lines.outcome.Update(at("the spool cannot be written", written));
    if (lines.outcome.ok() || lines.is_promised) continue;
    losses_.add(Loss::unspooled_lines, std::ranges::count(lines.text, '\n'));
  }
}

std::pair<uint64_t, uint64_t> SpoolStore::range_of(Turn turn, Now now) {
  if (turn == Turn::late) return {lanes_->late.first(), lanes_->late.end()};
  const RecordLane& lane = lanes_->fresh;
  const auto pass = [&](uint64_t& from, uint64_t least, const auto& is_past) {
    from = std::max(from, least);
    while (from < lane.end() && is_past(lane.at(from))) ++from;
  };
  pass(recent_from_, lane.first(), [&](const Parcel& parcel) {
    return parcel.oldest_ns < add_saturating(now.wall_ns, -kRecentAgeMax.count());
  });
  pass(live_from_, recent_from_,
       [&](const Parcel& parcel) { return now.steady - parcel.added_at > kLiveWaitMax; });
  if (turn == Turn::old) return {lane.first(), recent_from_};
  return turn == Turn::live ? std::pair(live_from_, lane.end())
                            : std::pair(recent_from_, live_from_);
}

Result<Request> SpoolStore::next(Turn turn, size_t bytes_max, Now now) {
  WEIR_TRY(open());
  RecordLane& lane = turn == Turn::late ? lanes_->late : lanes_->fresh;
  const auto [begin, end] = range_of(turn, now);
  // Or a restart would send a line again after the one that has replaced it.
  if (turn == Turn::late && !is_progress_noted_) WEIR_TRY(note_progress());
  // Damage may have cost the end of the other log.
  const bool is_unbound = lanes_->fresh.first() == lanes_->fresh.end();
  Request request{turn};
  SampleSet samples;
  for (uint64_t number = begin; (number = lane.next_waiting(number)) < end; ++number) {
    const Parcel& parcel = lane.at(number);
    if (parcel.after > lanes_->fresh.first() && !is_unbound) break;
    if (!request.body.empty() &&
        (parcel.db != request.db || request.body.size() + parcel.text_bytes > bytes_max)) {
      request.is_last = false;
      break;
    }
    const size_t size = request.body.size();
    const Status read = parcel.text_bytes == 0 ? ok() : lane.read_text(number, request.body);
    if (!absl::IsDataLoss(read)) WEIR_TRY(read);
    if (!read.ok()) losses_.add(Loss::damaged_stretches_of_spool);
    if (!read.ok() || parcel.text_bytes == 0) {
      lane.finish(number);
      continue;
    }
    if (turn == Turn::late &&
        !samples.add_unless_it_replaces(std::string_view(request.body).substr(size))) {
      request.body.resize(size);
      request.is_last = false;
      break;
    }
    request.db = parcel.db;
    request.line_count += parcel.line_count;
    request.parcels.push_back(number);
  }
  return request;
}

Status SpoolStore::note_progress() {
  std::string body;
  ByteWriter out(body);
  write_progress(lanes_->fresh.progress(), out);
  write_progress(lanes_->late.progress(), out);
  progress_ = kProgressFraming.wrap(body);
  Status noted = publish_file(fs_, folder_ + "/progress", progress_);
  if (absl::IsResourceExhausted(noted) && fs_.remove(folder_ + "/reserve").ok()) {
    has_reserve_ = false;
    noted = publish_file(fs_, folder_ + "/progress", progress_);
  }
  is_progress_noted_ = noted.ok();
  return noted;
}

Status SpoolStore::finish(const Request& request) {
  WEIR_TRY(open());
  RecordLane& lane = request.turn == Turn::late ? lanes_->late : lanes_->fresh;
  for (const uint64_t number : request.parcels) {
    if (number < lane.end()) lane.finish(number);
  }
  const Status noted = note_progress();
  Status trimmed = lane.trim();
  if (!trimmed.ok()) close();
  trimmed.Update(noted);
  return trimmed;
}

}  // namespace weir::spool
