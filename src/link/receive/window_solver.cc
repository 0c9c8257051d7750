#include "link/receive/window_solver.h"

#include <ranges>

#include "base/hash.h"
#include "base/tagged.h"
#include "compat/link/old_partials.h"

namespace weir {
namespace {

// These bound memory. A window has about 500 spans, and a waiting mix takes about 150 bytes.
constexpr size_t kGrowingSpansMax = 8192;
constexpr uint64_t kEquationsMax = 2'000'000;
// Beside the window, each block of a backlog or a resend is a stream.
constexpr size_t kStreamsMax = 16;
constexpr uint32_t kIdleTidiesMax = 3600;
constexpr uint32_t kActiveTidies = 30;

using SavedMaps = std::map<uint32_t, std::vector<PlacedSpan>>;

Status spool_is_full() { return too_large("unfinished spans have reached their bound"); }

// Oldest first.
std::vector<SpanId> lacking_in(const StreamMap& map, ByteRange bytes) {
  std::vector<SpanId> spans;
  for (const ByteRange& gap : map.known.gaps_in(bytes)) {
    for (const PlacedSpan& placed : map.spans_in(gap)) {
      if (spans.empty() || spans.back() != placed.span) spans.push_back(placed.span);
    }
  }
  return spans;
}

bool may_lack_needed(const StreamMap& map, ByteRange bytes, SpanFilter needed) {
  const auto has_needed = [&](ByteRange gap) {
    return std::ranges::any_of(map.spans_in(gap), needed, &PlacedSpan::span);
  };
  return !map.listed().covers(bytes) || std::ranges::any_of(map.known.gaps_in(bytes), has_needed);
}

}  // namespace

WindowSolver::WindowSolver(FileSystem& fs, FolderShelf& shelf, const std::string& folder,
                           uint64_t bytes_max)
    : fs_(fs),
      shelf_(shelf),
      folder_(folder),
      maps_path_(folder + "/streams"),
      bytes_max_(bytes_max),
      known_(fs, shelf, folder + "/growing"),
      spool_(fs, folder + "/mixes") {}

bool WindowSolver::Stream::is_active() const {
  return !mixes.empty() || (idle_tidies <= kActiveTidies && (has_given || solving));
}

Status WindowSolver::recover() {
  WEIR_TRY(known_.recover());
  load_maps();
  for (const auto& [head, place] : spool_.recover()) {
    const Slice mix = tagged::decode<Slice>(head).value_or(Slice{});
    const bool is_sound = mix.well_formed() && mix.is_mix() && mix.size_bytes() == place.size;
    if (is_sound && hear(mix).mixes.fits(mix)) {
      stream_of(mix.stream).mixes.add(mix, place);
    } else {
      spool_.release(place);
    }
  }
  const auto take = [this](const Term& term, std::string_view bytes) {
    return add(PacketLabel{{term}}, bytes);
  };
  // What finds no room now stays for the next start.
  take_old_partials(fs_, folder_, take).IgnoreError();
  return ok();
}

// The file only saves the wait for the spans to be listed again, so it need not be synced.
void WindowSolver::save_maps() {
  SavedMaps maps;
  for (const auto& [id, stream] : streams_) maps[id] = stream.map.spans_in();
  const std::string record = tagged::encode(maps);
  std::string bytes;
  ByteWriter(bytes).fixed(checksum(record));
  const auto file = fs_.open(maps_path_, OpenMode::replace);
  maps_changed_ = !file.ok() || !(*file)->write(0, bytes + record).ok();
}

void WindowSolver::load_maps() {
  const std::string bytes = read_file(fs_, maps_path_).value_or("");
  ByteReader in(bytes);
  if (const auto sum = in.fixed<uint64_t>(); sum != checksum(in.rest())) return;
  for (const auto& [id, spans] : tagged::decode<SavedMaps>(in.rest()).value_or(SavedMaps{})) {
    for (const PlacedSpan& placed : spans) {
      if (placed.well_formed()) list(stream_of(id), placed);
    }
  }
}

WindowSolver::Stream& WindowSolver::stream_of(uint32_t id) {
  if (!streams_.contains(id) && streams_.size() >= kStreamsMax) {
    const auto worth = [](const auto& entry) {
      return std::pair(entry.second.mixes.bytes(), -int64_t{entry.second.idle_tidies});
    };
    const auto least = std::ranges::min_element(streams_, {}, worth);
    least->second.mixes.clear(releaser());
    streams_.erase(least);
  }
  return streams_[id];
}

WindowSolver::Stream& WindowSolver::hear(const Slice& slice) {
  Stream& stream = stream_of(slice.stream);
  for (const PlacedSpan& placed : slice.spans) list(stream, placed);
  if (slice.is_mix()) stream.mixed = slice.extent;
  stream.idle_tidies = 0;
  return stream;
}

void WindowSolver::list(Stream& stream, const PlacedSpan& placed) {
  const StreamMap::Listing listing = stream.map.list(placed);
  if (listing == StreamMap::Listing::old) return;
  if (listing == StreamMap::Listing::contradicts) {
    stream.mixes.clear(releaser());
    stream = {};
    stream.map.list(placed);
  }
  if (shelf_.take_inherited(placed.span)) unchecked_.insert(placed.span);
  known_.add_to(stream.map.known, placed);
  stream.mixes.wake(placed.extent());
  maps_changed_ = true;
}

bool WindowSolver::wants(const PacketLabel& label, SpanFilter needed) {
  if (label.slice) return wants(*label.slice, needed);
  const std::optional<SpanPiece> piece = piece_of(label);
  return piece && !known_.has(piece->span, piece->bytes) && needed(piece->span);
}

bool WindowSolver::wants(const Slice& slice, SpanFilter needed) {
  Stream& stream = hear(slice);
  if (!slice.is_mix()) {
    const SpanId& span = slice.spans[0].span;
    return !known_.has(span, slice.in_its_span()) && (stream.solving || needed(span));
  }
  stream.solving = may_lack_needed(stream.map, slice.extent, needed);
  return stream.solving &&
         has_unknown(slice.column, slice.extent, stream.map.known, slice.layers) &&
         !stream.mixes.has(slice) && !(may_unmix() && stream.mixes.already_give(slice, stream.map));
}

void WindowSolver::expect(const SpanDigest& span) {
  if (shelf_.has(span.span)) return;
  if (digests_.size() >= kGrowingSpansMax) digests_.erase(digests_.begin());
  digests_[span.span] = span.digest;
}

Status WindowSolver::add(const PacketLabel& label, std::string_view bytes) {
  if (label.slice) return add(*label.slice, bytes);
  const std::optional<SpanPiece> piece = piece_of(label);
  if (!piece) return ok();
  held_up_.erase(piece->span);
  return counting_drops(add_plain(*piece, bytes.substr(0, piece->bytes.size())), bytes.size());
}

Status WindowSolver::add(const Slice& slice, std::string_view bytes) {
  Stream& stream = hear(slice);
  if (slice.is_mix()) return counting_drops(add_mix(stream, slice, bytes), bytes.size());
  stream.has_given = true;
  const SpanPiece piece{slice.spans[0].span, slice.in_its_span()};
  // A block of a resend or of the tail has an even id, and brings all of the span plain.
  if (slice.stream % 2 == 0) held_up_.erase(piece.span);
  return counting_drops(add_plain(piece, bytes), bytes.size());
}

Status WindowSolver::counting_drops(Status added, uint64_t bytes) {
  if (!added.ok()) {
    ++stats_.dropped_shards;
    stats_.dropped_bytes += bytes;
  }
  return added;
}

// At a bound the mixes make room, and then the newest spans, so that a gap's filler always lands.
Status WindowSolver::add_plain(const SpanPiece& piece, std::string_view bytes) {
  const SpanId& span = piece.span;
  const ByteRange extent = piece.bytes;
  if (known_.has(span, extent)) return ok();
  const auto write = [&]() -> Status {
    const uint64_t room = bytes_max_ - std::min(spool_.bytes(), bytes_max_ / 4 * 3);
    if (known_.growing_bytes() + bytes.size() > room || known_.growing_spans() > kGrowingSpansMax) {
      return spool_is_full();
    }
    WEIR_TRY(known_.write(span, extent.from, bytes, memory_.hasher));
    tell_streams(span, extent);
    return ok();
  };
  Status written = write();
  while (absl::IsResourceExhausted(written) || absl::IsOutOfRange(written)) {
    if (tidies_to_hold_ > 0) {
      release_used_mixes();
      written = write();
      continue;
    }
    const uint64_t before = known_.growing_bytes() + spool_.bytes();
    if (held_up_.contains(span)) return written;
    const auto can_go_on = [&](const SpanId& other) { return !held_up_.contains(other); };
    if (spool_.bytes() == 0 && !known_.retain(can_go_on) && !known_.drop_newest_after(span))
      return written;
    for (Stream& stream : streams_ | std::views::values) stream.mixes.clear(releaser());
    stats_.dropped_bytes += before - known_.growing_bytes() - spool_.bytes();
    review_known();
    written = write();
  }
  if (written.ok()) stats_.gained_bytes += bytes.size();
  return written;
}

Status WindowSolver::add_mix(Stream& stream, const Slice& slice, std::string_view bytes) {
  if (!has_unknown(slice.column, slice.extent, stream.map.known, slice.layers) ||
      stream.mixes.has(slice)) {
    return ok();
  }
  if (!stream.mixes.fits(slice)) {
    if (slice.extent.to < stream.mixes.extent().to) return ok();  // a replay
    stream.mixes.clear(releaser());
  }
  // One that can be solved at once is as good as a plain slice.
  const bool peels = unknown_layers(slice, stream.map.known) == 1;
  const uint64_t others = std::max(known_.growing_bytes(), bytes_max_ / 4);
  if (spool_.bytes() + bytes.size() + others > bytes_max_) release_used_mixes();
  const bool fits = spool_.bytes() + bytes.size() + others <= bytes_max_ &&
                    stream.mixes.equations() < kEquationsMax;
  if (slice.is_thin()) {
    for (const PlacedSpan& placed : stream.map.spans_in(slice.column.shard(slice.layers[0]))) {
      if (peels) held_up_.erase(placed.span);
      if (!peels) held_up_.insert(placed.span);
    }
  }
  if (!fits) {
    if (!peels) return spool_is_full();
    stats_.dropped_bytes += stream.mixes.bytes();
    stream.mixes.clear(releaser());
  }
  if (!peels || is_in_a_hurry_ || !may_unmix() || !peel(stream, slice, bytes)) {
    Result<Spool::Place> place = spool_.append(tagged::encode(slice), bytes);
    if (!place.ok() && tidies_to_hold_ > 0) {
      release_used_mixes();
      place = spool_.append(tagged::encode(slice), bytes);
    }
    WEIR_TRY(place.status());
    stream.mixes.add(slice, *place);
  }
  stats_.gained_bytes += bytes.size();
  return ok();
}

void WindowSolver::tell_streams(const SpanId& span, ByteRange bytes) {
  for (Stream& stream : streams_ | std::views::values) {
    const std::optional<uint64_t> offset = stream.map.offset_of(span);
    if (!offset) continue;
    const ByteRange in_stream{*offset + bytes.from, *offset + bytes.to};
    stream.map.known.add(in_stream);
    stream.mixes.wake(in_stream);
  }
}

void WindowSolver::note_whole(const SpanId& span) {
  known_.drop(span);
  tell_streams(span, {0, span.size_bytes});
}

// After bytes have been lost, or the shelf has changed unseen.
void WindowSolver::review_known() {
  for (Stream& stream : streams_ | std::views::values) {
    ByteSet known;
    for (const PlacedSpan& placed : stream.map.spans_in()) known_.add_to(known, placed);
    const uint64_t before = std::exchange(stream.map.known, std::move(known)).size();
    if (stream.map.known.size() > before) stream.mixes.wake(stream.mixes.extent());
  }
}

void WindowSolver::tidy(SpanFilter needed, Position window_after) {
  tidies_to_hold_ > 1 ? void(--tidies_to_hold_) : release_used_mixes();
  stats_.unsolved_after.reset();
  bool solving = false;
  for (auto next = streams_.begin(); next != streams_.end();) {
    auto& [map, mixes, mixed, its_solving, idle_tidies, has_given] = next->second;
    const bool has_ended = ++idle_tidies > kIdleTidiesMax && streams_.size() > 1;
    if (has_ended || !may_lack_needed(map, mixes.extent(), needed)) mixes.clear(releaser());
    mixes.drop_before(mixed.from, releaser());
    its_solving = may_lack_needed(map, mixed, needed);
    solving |= its_solving || !mixes.empty();
    // Files come out of order, and a second diode's window may be longer.
    const uint64_t lately_mixed = mixed.from - std::min(mixed.from, mixed.size());
    map.forget_before(mixes.empty() ? lately_mixed : std::min(lately_mixed, mixes.extent().from));

    const std::vector<SpanId> spans = lacking_in(map, mixes.extent());
    if (const auto nearest = std::ranges::find_if(spans, needed); nearest != spans.end()) {
      const Position after = nearest->range.after;
      stats_.unsolved_after = std::min(after, stats_.unsolved_after.value_or(after));
    }
    next = has_ended ? streams_.erase(next) : std::next(next);
  }
  known_.retain([&](const SpanId& span) {
    const auto cancels = [&](const Stream& stream) {
      return (stream.solving || !stream.mixes.empty()) && stream.map.offset_of(span);
    };
    return !shelf_.has(span) && (needed(span) || span.range.last > window_after ||
                                 std::ranges::any_of(streams_ | std::views::values, cancels));
  });
  review_known();
  if (maps_changed_) save_maps();
  if (!solving) held_up_.clear();
  memory_.hasher.flush();
  if (!solving) memory_ = {};
  std::erase_if(digests_, [&](const auto& one) { return shelf_.has(one.first); });
}

std::vector<SpanId> WindowSolver::lacking() const {
  std::vector<SpanId> spans;
  for (const Stream& stream : streams_ | std::views::values) {
    if (!stream.is_active()) continue;
    const uint64_t from = stream.mixes.empty() ? stream.mixed.from : stream.mixes.extent().from;
    std::ranges::copy(lacking_in(stream.map, {from, stream.mixed.to}), std::back_inserter(spans));
  }
  return spans;
}

Leftovers WindowSolver::leftovers() const {
  Leftovers leftovers(fs_);
  for (const auto& [id, stream] : streams_) {
    for (const PlacedSpan& placed : stream.map.spans_in()) {
      const std::optional<std::string> path = known_.path_of(placed.span);
      if (!path) continue;
      std::vector<ByteRange> gaps = stream.map.known.gaps_in(placed.extent());
      // A whole span goes by way of the office. One byte of it tells where it lies in the stream.
      if (shelf_.has(placed.span)) gaps = {{placed.offset + 1, placed.extent().to}};
      gaps.push_back({placed.extent().to, placed.extent().to});
      for (uint64_t from = placed.offset; const ByteRange& gap : gaps) {
        for (; from < gap.from; from += kShardBytesMax) {
          const ByteRange extent{from, std::min(from + kShardBytesMax, gap.from)};
          leftovers.add({.slice = Slice{.stream = id, .extent = extent, .spans = {placed}}}, *path,
                        from - placed.offset);
        }
        from = gap.to;
      }
    }
  }
  leftovers.add_spool(spool_.folder(), [](std::string_view head) -> Result<PacketLabel> {
    WEIR_ASSIGN(Slice mix, tagged::decode<Slice>(head));
    return PacketLabel{.slice = std::move(mix)};
  });
  return leftovers;
}

SolverStats WindowSolver::stats() const {
  SolverStats stats = stats_;
  stats.partial_spans = known_.growing_spans();
  stats.partial_bytes = known_.growing_bytes();
  for (const Stream& stream : streams_ | std::views::values) {
    const auto& [map, mixes, mixed, solving, idle_tidies, has_given] = stream;
    stats.unsolved_bytes += mixes.bytes();
    if (!stream.is_active()) continue;
    const uint64_t from = mixes.empty() ? mixed.from : mixes.extent().from;
    for (const PlacedSpan& oldest : map.spans_in({from, from + 1})) {
      stats.cancels_after = nearer(stats.cancels_after, oldest.span.range.after);
    }
    if (!solving) continue;
    const uint64_t unknown = map.known.missing_in(mixed);
    // A pass through the tail has spans that the window has too.
    stats.missing_bytes =
        std::max(stats.missing_bytes.value_or(0), unknown - std::min(unknown, mixes.bytes()));
  }
  return stats;
}

}  // namespace weir
