#include "store/cold/time_map.h"

#include <algorithm>

#include "base/wall.h"
#include "span/compress.h"
#include "span/reader.h"

namespace weir::storage {
namespace {

constexpr Duration kFarAhead = 5s;
// Before the time of writing, and as many after it. The clocks that are closest then share one.
constexpr size_t kPatchesMax = 8;

// Rows of the series from `first` to `last`.
struct Stray {
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  SeriesId first = 0;
  SeriesId last = 0;
};

uint64_t distance(int64_t from_ns, int64_t to_ns) {
  return to_ns > from_ns ? static_cast<uint64_t>(to_ns) - static_cast<uint64_t>(from_ns) : 0;
}

// By log time, since the wall clock may have been set meanwhile.
int64_t length_ns(const SpanHeader& header) {
  return static_cast<int64_t>(std::min<uint64_t>(
      distance(header.after.log_time.count(), header.last.log_time.count()), INT64_MAX / 4));
}

// The times that all series are taken to have. The margin is for rows that were a moment on their
// way, and costs one query in 32 a further file.
TimePatch time_of_writing(const SpanHeader& header) {
  const int64_t margin_ns = length_ns(header) / 64;
  return {add_saturating(header.last.wall_ns, -length_ns(header) - margin_ns),
          add_saturating(header.last.wall_ns, std::min(margin_ns, kFarAhead.count()))};
}

// A series may have a few rows here and a few there, so it is cut at its longest silences.
void add_strays_of_rows(const Rows& rows, const BlockFilter& times, std::vector<Stray>& strays) {
  const int64_t* times_ns = rows.time_ns.data();
  for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    const SeriesId series = rows.series[begin];
    end = std::upper_bound(&rows.series[begin], rows.series.data() + rows.size(), series) -
          rows.series.data();
    const int64_t* first = std::lower_bound(times_ns + begin, times_ns + end, times.from_ns);
    const std::span own(first, std::upper_bound(first, times_ns + end, times.to_ns));
    if (own.empty()) continue;
    const uint64_t silence_ns = distance(own.front(), own.back()) / 4;
    strays.push_back({own.front(), own.front(), series, series});
    for (const int64_t time_ns : own) {
      if (distance(strays.back().to_ns, time_ns) > silence_ns) {
        strays.push_back({time_ns, time_ns, series, series});
      }
      strays.back().to_ns = time_ns;
    }
  }
}

Result<std::vector<Stray>> strays_in(const SpanPtr& span, const BlockFilter& times) {
  const auto short_ns = static_cast<uint64_t>(2 * length_ns(span->header()));
  std::vector<Stray> strays;
  SpanReader reader(span);
  reader.seek(times);
  for (Rows rows;;) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return strays;
    if (block->min_time_ns >= times.from_ns && block->max_time_ns <= times.to_ns &&
        distance(block->min_time_ns, block->max_time_ns) <= short_ns) {
      strays.push_back(
          {block->min_time_ns, block->max_time_ns, block->first_series, block->last_series});
      continue;
    }
    WEIR_TRY(reader.decode(*block, {.values = false, .positions = false}, rows));
    add_strays_of_rows(rows, times, strays);
  }
}

TimePatch patch_of(std::span<const Stray> strays) {
  TimePatch patch{.from_ns = std::ranges::min(strays, {}, &Stray::from_ns).from_ns,
                  .to_ns = std::ranges::max(strays, {}, &Stray::to_ns).to_ns,
                  .first_series = std::ranges::min(strays, {}, &Stray::first).first};
  std::string bits((std::ranges::max(strays, {}, &Stray::last).last - patch.first_series) / 8 + 1,
                   0);
  for (const Stray& stray : strays) {
    for (uint64_t bit = stray.first - patch.first_series; bit <= stray.last - patch.first_series;
         ++bit) {
      bits[bit / 8] = static_cast<char>(bits[bit / 8] | 1 << bit % 8);
    }
  }
  const std::string_view frame = compress_frame(bits, Content::text);
  patch.unpacked_bytes = bits.size();
  patch.packed_bits = frame.size() < bits.size() ? frame : bits;
  return patch;
}

// Parts them at the longest times that none of them has.
void add_patches(std::vector<Stray> strays, std::vector<TimePatch>& patches) {
  if (strays.empty()) return;
  std::ranges::sort(strays, {}, &Stray::from_ns);
  std::vector<std::pair<uint64_t, size_t>> gaps;  // each with the index of the stray after it
  int64_t reach_ns = strays.front().to_ns;
  for (size_t index = 1; index < strays.size(); ++index) {
    if (const uint64_t gap_ns = distance(reach_ns, strays[index].from_ns); gap_ns > 0)
      gaps.emplace_back(gap_ns, index);
    reach_ns = std::max(reach_ns, strays[index].to_ns);
  }
  std::ranges::sort(gaps, std::greater());
  gaps.resize(std::min(gaps.size(), kPatchesMax - 1));
  gaps.emplace_back(0, strays.size());
  std::ranges::sort(gaps, {}, &std::pair<uint64_t, size_t>::second);
  for (size_t begin = 0; const auto& [gap_ns, end] : gaps) {
    patches.push_back(patch_of(std::span(strays).subspan(begin, end - begin)));
    begin = end;
  }
}

}  // namespace

bool TimePatch::has_any(std::span<const SeriesId> ids) const {
  if (unpacked_bytes == 0 || unpacked_bytes > std::numeric_limits<SeriesId>::max() / 8) return true;
  ids = {std::ranges::lower_bound(ids, first_series), ids.end()};
  if (ids.empty() || (ids.front() - first_series) / 8 >= unpacked_bytes) return false;
  std::string bits = packed_bits;
  bits.resize(unpacked_bytes);
  if (packed_bits.size() != bits.size() && !expand_frame(packed_bits, bits)) return true;
  return std::ranges::any_of(ids, [&](SeriesId id) {
    const SeriesId bit = id - first_series;
    return bit / 8 < bits.size() && (bits[bit / 8] >> bit % 8 & 1) != 0;
  });
}

// Rows that are late by less than the file's length make a query read one further file at most.
bool TimeMap::is_needed(const SpanHeader& header) {
  return header.max_time_ns > add_saturating(header.last.wall_ns, kFarAhead.count()) ||
         header.min_time_ns < add_saturating(header.last.wall_ns, -2 * length_ns(header));
}

std::optional<TimeMap> TimeMap::of(const SpanPtr& span) {
  if (!is_needed(span->header())) return std::nullopt;
  const TimePatch written = time_of_writing(span->header());
  TimeMap map{{written}};
  for (const BlockFilter& times : {BlockFilter{.to_ns = add_saturating(written.from_ns, -1)},
                                   BlockFilter{.from_ns = add_saturating(written.to_ns, 1)}}) {
    Result<std::vector<Stray>> strays = strays_in(span, times);
    if (!strays.ok()) return std::nullopt;
    add_patches(*std::move(strays), map.patches);
  }
  return map;
}

TimeMap TimeMap::of(const SeriesAhead& ahead) {
  TimeMap map{{{INT64_MIN, ahead.after_ns}}};
  std::vector<Stray> listed;
  listed.reserve(ahead.series.size());
  for (const SeriesId id : ahead.series) listed.push_back({ahead.after_ns, INT64_MAX, id, id});
  map.patches.push_back(listed.empty() ? TimePatch{ahead.after_ns, INT64_MAX, 0, ahead.packed_bits,
                                                   ahead.unpacked_bytes}
                                       : patch_of(listed));
  return map;
}

bool TimeMap::may_hold(std::span<const SeriesId> series, int64_t from_ns, int64_t to_ns) const {
  return std::ranges::any_of(patches, [&](const TimePatch& patch) {
    return patch.from_ns <= to_ns && patch.to_ns >= from_ns && patch.has_any(series);
  });
}

}  // namespace weir::storage
