#include "span/timing.h"

#include "base/copy.h"
#include "span/residuals.h"

namespace weir::codec {
namespace {

template <class Stream>
struct SharingStreams {
  Stream clock_sizes;             // one a run: how many moments it brings, or kSameClock
  ResidualStreams<Stream> skips;  // of the runs that are shorter than their clock
};

constexpr uint64_t kSameClock = 0;

// Each run is compared with its whole clock, so this bounds the work for a row.
constexpr size_t kMomentsPerRowMax = 16;

// A few whole milliseconds cost less to store than to look for.
bool is_worth_sharing(Moments rows) {
  return rows.size() >= 16 || rows.times_ns[0] % 1'000'000 != 0;
}

bool may_join(Moments clock, Moments rows) {
  return is_worth_sharing(rows) && clock.size() <= kMomentsPerRowMax * rows.size() &&
         may_share(clock, rows);
}

// The columns of times and ticks can themselves repeat the run before, if it is exactly alike.
// Clocks repay their own description only if more than a few runs are not.
bool many_fields_are_missing(Runs runs, Moments rows) {
  size_t gaining_rows = 0;
  for (size_t i = 1; i < runs.size(); ++i) {
    const Run& before = runs[i - 1];
    const Moments own = rows.part(runs[i].begin, runs[i].size);
    if (is_worth_sharing(own) && own.size() != before.size &&
        may_join(rows.part(before.begin, before.size), own)) {
      gaining_rows += own.size();
      if (16 * gaining_rows > rows.size()) return true;
    }
  }
  return false;
}

// A block's clocks, laid out as its runs are.
struct Clocks {
  std::vector<Run> runs;
  Clock all;

  Moments at(size_t index) const { return all.moments().part(runs[index].begin, runs[index].size); }
};

// Gives each run the clock of the run before, extended if need be, or else a new one.
void find_clocks(Runs runs, Moments rows, Clocks& clocks, std::span<uint64_t> clock_of_run) {
  thread_local Clock extras;
  thread_local Clock merged;
  clocks.runs.clear();
  clocks.all.resize(0, false);
  for (size_t i = 0; i < runs.size(); ++i) {
    const Moments own = rows.part(runs[i].begin, runs[i].size);
    const Moments last = i > 0 ? clocks.at(clocks.runs.size() - 1) : Moments();
    bool joins = same_moments(last, own);
    if (!joins && i > 0 && may_join(last, own)) {
      find_extras(last, own, extras);
      joins = 2 * extras.size() <= own.size();
      if (joins && extras.size() > 0) {
        merged.resize(0, false);
        merge_extras(last, extras.moments(), merged);
        clocks.all.resize(clocks.runs.back().begin, !own.ticks.empty());
        clocks.all.append(merged.moments());
        clocks.runs.back().size = merged.size();
      }
    }
    if (!joins) {
      clocks.runs.push_back({static_cast<uint32_t>(clocks.all.size()), runs[i].size});
      clocks.all.append(own);
    }
    clock_of_run[i] = clocks.runs.size() - 1;
  }
}

void encode_moments(Runs runs, int64_t least_ns, Moments moments, const TickTable& table,
                    TimingColumns& out) {
  ByteWriter times(out.times);
  encode_times(runs, least_ns, moments.times_ns, times);
  ByteWriter ticks(out.ticks);
  if (!moments.ticks.empty()) encode_ticks(runs, moments.times_ns, moments.ticks, table, ticks);
}

void put_skips(SharingStreams<NumberWriter>& out, Moments clock, Moments rows) {
  if (clock.size() == rows.size()) return;
  Scratch skips;
  find_skips(clock, rows, skips.first(rows.size()));
  put_residuals(out.skips, skips.first(rows.size()));
}

void put_loan(const Loan& loan, int64_t least_ns, ByteWriter& out) {
  out.fixed(loan.what);
  if (loan.what == Borrowed::nothing) return;
  out.varint(loan.lender.extent.offset);
  out.varint(loan.lender.extent.size);
  out.fixed(loan.lender.extent.checksum);
  out.varint(loan.lender.row_count);
  out.varint(difference(least_ns, loan.lender.min_time_ns));
  if (loan.what == Borrowed::clock) out.varint(loan.extras.size());
}

// Where the decoded moments go. The ticks are empty if they are not wanted.
struct Room {
  std::span<int64_t> times_ns;
  std::span<Position> ticks;

  Room of(const Run& run) const {
    return {run.of(times_ns), ticks.empty() ? ticks : run.of(ticks)};
  }
};

bool decode_moments(Runs runs, const BlockParts& parts, int64_t least_ns, const TickTable* table,
                    Room room) {
  return decode_times(runs, least_ns, parts.times, room.times_ns) &&
         (table == nullptr || decode_ticks(runs, room.times_ns, parts.ticks, *table, room.ticks));
}

bool decode_clock(size_t size, const BlockParts& parts, int64_t least_ns, const TickTable* table,
                  Clock& clock) {
  if (size == 0 || size > kBlockRowsMax) return false;
  clock.resize(size, table != nullptr);
  const Run whole{.size = static_cast<uint32_t>(size)};
  return decode_moments({&whole, 1}, parts, least_ns, table, {clock.times_ns, clock.ticks});
}

bool get_moments(SharingStreams<NumberReader>& in, Moments clock, Room room) {
  if (clock.size() == room.times_ns.size()) {
    copy_to(clock.times_ns, room.times_ns.begin());
    if (!room.ticks.empty()) copy_to(clock.ticks, room.ticks.begin());
    return true;
  }
  Scratch scratch;
  const std::span<uint64_t> skips = scratch.first(room.times_ns.size());
  get_residuals(in.skips, skips);
  return pick_moments(clock, skips, room.times_ns, room.ticks);
}

// `sizes` are those of all the block's runs, of which `runs` may be only the first. A clock gets
// room only if one of its runs does.
bool list_clocks(Runs runs, std::span<const uint64_t> sizes, bool with_ticks, Clocks& clocks) {
  clocks.runs.clear();
  size_t total = 0;
  for (size_t i = 0; i < sizes.size(); ++i) {
    if (sizes[i] > kBlockRowsMax - total || (i == 0 && sizes[i] == kSameClock)) return false;
    total += sizes[i];
    if (sizes[i] != kSameClock) {
      clocks.runs.push_back({.size = static_cast<uint32_t>(sizes[i]), .skipped = true});
    }
    if (i < runs.size() && !runs[i].skipped) clocks.runs.back().skipped = false;
  }
  drop_skipped_tail(clocks.runs);
  uint32_t kept = 0;
  for (Run& clock : clocks.runs) {
    clock.begin = kept;
    kept += clock.skipped ? 0 : clock.size;
  }
  clocks.all.resize(kept, with_ticks);
  return true;
}

bool decode_shared(Runs runs, SharingStreams<NumberReader>& in, const BlockParts& parts,
                   int64_t least_ns, const TickTable* table, Room room) {
  thread_local Clocks thread_clocks;
  Clocks& clocks = thread_clocks;
  Scratch scratch;
  const std::span<uint64_t> sizes = scratch.first(in.clock_sizes.size());
  in.clock_sizes.get_all(sizes, 0);
  if (runs.back().skipped ? sizes.size() < runs.size() : sizes.size() != runs.size()) return false;
  if (!list_clocks(runs, sizes, table != nullptr, clocks)) return false;
  const Room clock_room{clocks.all.times_ns, clocks.all.ticks};
  if (!decode_moments(clocks.runs, parts, least_ns, table, clock_room)) {
    return false;
  }
  size_t begun = 0;
  size_t clock_size = 0;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (sizes[i] != kSameClock) {
      ++begun;
      clock_size = sizes[i];
    }
    if (!runs[i].skipped) {
      if (!get_moments(in, clocks.at(begun - 1), room.of(runs[i]))) return false;
    } else if (runs[i].size != clock_size) {
      skip_residuals(in.skips, runs[i].size);
    }
  }
  return true;
}

Status malformed() { return corrupt("its times or positions are malformed"); }

}  // namespace

bool BlockParts::split(std::string_view bytes) {
  ByteReader in(bytes);
  runs = in.sized();
  times = in.sized();
  values = in.sized();
  ticks = in.sized();
  sharing = in.rest();
  return in.ok();
}

void BlockParts::join(std::string& out) const {
  ByteWriter writer(out);
  for (const std::string_view part : {runs, times, values, ticks}) writer.sized(part);
  writer.raw(sharing);
}

void encode_timing(Runs runs, int64_t least_ns, Moments rows, const TickTable& table,
                   const Loan& loan, TimingColumns& out) {
  thread_local SharingStreams<NumberWriter> thread_streams;
  thread_local Clocks clocks;
  auto& streams = thread_streams;
  out.times.clear();
  out.ticks.clear();
  out.sharing.clear();
  if (loan.what == Borrowed::ticks) {
    encode_moments(runs, least_ns, {rows.times_ns}, table, out);
  } else if (loan.what == Borrowed::clock) {
    const Run extras{.size = static_cast<uint32_t>(loan.extras.size())};
    if (extras.size > 0) encode_moments({&extras, 1}, least_ns, loan.extras, table, out);
    put_skips(streams, loan.clock, rows);
  } else if (many_fields_are_missing(runs, rows)) {
    Scratch clock_of;
    find_clocks(runs, rows, clocks, clock_of.first(runs.size()));
    encode_moments(clocks.runs, least_ns, clocks.all.moments(), table, out);
    for (size_t i = 0; i < runs.size(); ++i) {
      const Moments clock = clocks.at(clock_of[i]);
      streams.clock_sizes.put(i > 0 && clock_of[i] == clock_of[i - 1] ? kSameClock : clock.size());
      put_skips(streams, clock, rows.part(runs[i].begin, runs[i].size));
    }
  } else {
    return encode_moments(runs, least_ns, rows, table, out);
  }
  ByteWriter sharing(out.sharing);
  put_loan(loan, least_ns, sharing);
  flush_streams(streams, sharing);
}

// The sharing column, up to its streams.
struct TimingDecoder::Sharing {
  Sharing(std::string_view bytes, int64_t least_time_ns) : least_ns(least_time_ns), rest(bytes) {
    what = rest.fixed<Borrowed>();
    if (what == Borrowed::nothing) return;
    lender.extent = {rest.varint(), rest.varint(), rest.fixed<uint64_t>()};
    lender.row_count = rest.varint();
    lender.min_time_ns = static_cast<int64_t>(add_difference(least_ns, rest.varint()));
    if (what == Borrowed::clock) extra_count = rest.varint();
    if (what > Borrowed::clock) rest.fail();
  }

  int64_t least_ns;
  ByteReader rest;
  Borrowed what = Borrowed::nothing;
  LenderPlace lender;
  uint64_t extra_count = 0;
};

// Gives the lender's clock with the block's extras, which is valid until the next call, and returns
// the lender's depth.
// NOLINTNEXTLINE(misc-no-recursion): to a depth of kLenderDepthMax
Result<size_t> TimingDecoder::extend_lender(const Sharing& sharing, const BlockParts& parts,
                                            const TickTable* table, size_t depth_max,
                                            Moments& clock) {
  thread_local Clock extras;
  if (!sharing.rest.ok() || depth_max == 0) return malformed();
  WEIR_ASSIGN(const Remembered* lender, lender_at(sharing.lender, table, depth_max));
  if (lender->depth > depth_max) return malformed();
  clock = lender->clock.moments();
  if (table == nullptr) clock.ticks = {};
  if (sharing.extra_count > 0) {
    if (!decode_clock(sharing.extra_count, parts, sharing.least_ns, table, extras)) {
      return malformed();
    }
    extended_.resize(0, false);
    merge_extras(clock, extras.moments(), extended_);
    clock = extended_.moments();
  }
  return lender->depth;
}

// NOLINTNEXTLINE(misc-no-recursion): to a depth of kLenderDepthMax
Result<const TimingDecoder::Remembered*> TimingDecoder::lender_at(const LenderPlace& place,
                                                                  const TickTable* table,
                                                                  size_t depth_max) {
  for (const Remembered& known : remembered_) {
    if (known.depth > 0 && known.place == place &&
        (table == nullptr || !known.clock.ticks.empty())) {
      return &known;
    }
  }
  std::string buffer;
  WEIR_ASSIGN(const std::string_view bytes, read_extent(span_, place.extent, buffer));
  BlockParts parts;
  if (!parts.split(bytes)) return malformed();
  size_t depth = 0;
  if (parts.sharing.empty()) {
    if (!decode_clock(place.row_count, parts, place.min_time_ns, table, extended_)) {
      return malformed();
    }
  } else {
    const Sharing sharing(parts.sharing, place.min_time_ns);
    if (sharing.extra_count == 0) return malformed();
    Moments in_extended;
    WEIR_ASSIGN(depth, extend_lender(sharing, parts, table, depth_max - 1, in_extended));
  }
  Remembered& entry = remembered_[oldest_++ % remembered_.size()];
  entry.place = place;
  entry.depth = depth + 1;
  std::swap(entry.clock, extended_);
  return &entry;
}

Status TimingDecoder::decode(Runs runs, const BlockParts& parts, int64_t least_ns,
                             const TickTable* table, std::span<int64_t> times_ns,
                             std::span<Position> ticks) {
  const Room room{times_ns, ticks};
  if (parts.sharing.empty()) {
    return decode_moments(runs, parts, least_ns, table, room) ? ok() : malformed();
  }
  thread_local SharingStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  Sharing sharing(parts.sharing, least_ns);
  load_streams(streams, sharing.rest);
  if (sharing.what != Borrowed::nothing && runs.size() != 1) return malformed();
  Moments clock;
  if (sharing.what == Borrowed::clock || (sharing.what == Borrowed::ticks && table != nullptr)) {
    WEIR_TRY(extend_lender(sharing, parts, table, kLenderDepthMax, clock).status());
  }
  bool sound = false;
  if (sharing.what == Borrowed::clock) {
    sound = get_moments(streams, clock, room);
  } else if (sharing.what == Borrowed::ticks) {
    sound =
        clock.ticks.size() == ticks.size() && decode_times(runs, least_ns, parts.times, times_ns);
    if (sound) copy_to(clock.ticks, ticks.begin());
  } else {
    sound = decode_shared(runs, streams, parts, least_ns, table, room);
  }
  return sound && sharing.rest.finished() && streams_finished(streams, runs.back().skipped)
             ? ok()
             : malformed();
}

}  // namespace weir::codec
