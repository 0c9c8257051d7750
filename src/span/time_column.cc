#include "span/columns.h"
#include "span/sequence.h"

namespace weir::codec {
namespace {

template <class Stream>
struct TimeStreams {
  Stream starts;  // kAsBefore, or one more than the first time's precision
  Stream firsts;  // in units of that precision, from the last first time that had it
  SequenceStreams<Stream> rest;
};

// The run has the times of the one before, as the fields of one line do.
constexpr uint64_t kAsBefore = 0;

constexpr std::array<int64_t, 4> kPrecisionsNs = {1, 1'000, 1'000'000, 1'000'000'000};

struct Rounded {
  size_t precision = 0;
  int64_t count = 0;
};

Rounded round_exactly(int64_t time_ns) {
  Rounded rounded{.count = time_ns};
  while (rounded.precision + 1 < kPrecisionsNs.size() && rounded.count % 1000 == 0) {
    rounded = {rounded.precision + 1, rounded.count / 1000};
  }
  return rounded;
}

std::array<uint64_t, kPrecisionsNs.size()> in_each_precision(int64_t time_ns) {
  std::array<uint64_t, kPrecisionsNs.size()> counts{};
  for (size_t i = 0; i < counts.size(); ++i) counts[i] = time_ns / kPrecisionsNs[i];
  return counts;
}

// For runs of one size that have the same times.
void get_shared_times(SequenceStreams<NumberReader>& in, uint64_t first_ns, Runs runs,
                      std::span<int64_t> times_ns) {
  std::span<const uint64_t> decoded;
  for (const Run& run : runs) {
    if (run.skipped) continue;
    const std::span<uint64_t> times(reinterpret_cast<uint64_t*>(&times_ns[run.begin]), run.size);
    times[0] = first_ns;
    if (run.size == 1) continue;
    if (decoded.empty()) {
      get_sequence(in, times);
      decoded = times;
    } else if (run.is_short_in(times_ns)) {
      std::memmove(times.data(), decoded.data(), kShortRunRows * sizeof(uint64_t));
    } else {
      std::ranges::copy(decoded, times.begin());
    }
  }
  if (decoded.empty() && runs[0].size > 1) skip_sequence(in, runs[0].size);
}

}  // namespace

void encode_times(Runs runs, int64_t least_ns, std::span<const int64_t> times_ns, ByteWriter& out) {
  thread_local TimeStreams<NumberWriter> thread_streams;
  auto& streams = thread_streams;
  auto last_counts = in_each_precision(least_ns);
  std::span<const int64_t> before;
  for (const Run& run : runs) {
    const auto times = run.of(times_ns);
    if (times.size() == before.size() && times[0] == before[0] &&
        (run.size == 1 || std::ranges::equal(times, before))) {
      streams.starts.put(kAsBefore);
      continue;
    }
    const Rounded first = round_exactly(times[0]);
    streams.starts.put(first.precision + 1);
    streams.firsts.put(difference(last_counts[first.precision], first.count));
    last_counts[first.precision] = first.count;
    if (run.size > 1) {
      put_sequence(streams.rest, {reinterpret_cast<const uint64_t*>(times.data()), run.size});
    }
    before = times;
  }
  flush_streams(streams, out);
}

bool decode_times(Runs runs, int64_t least_ns, std::string_view bytes,
                  std::span<int64_t> times_ns) {
  thread_local TimeStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  auto last_counts = in_each_precision(least_ns);
  const bool stops_early = runs.back().skipped;
  uint64_t start = streams.starts.get();
  while (!runs.empty()) {
    const uint64_t precision = start - 1;
    if (precision >= kPrecisionsNs.size()) return false;
    last_counts[precision] = add_difference(last_counts[precision], streams.firsts.get());
    size_t sharing = 1;
    while (sharing < runs.size() && (start = streams.starts.get()) == kAsBefore) {
      if (runs[sharing++].size != runs[0].size) return false;
    }
    get_shared_times(streams.rest, last_counts[precision] * kPrecisionsNs[precision],
                     runs.first(sharing), times_ns);
    runs = runs.subspan(sharing);
  }
  return in.finished() && streams_finished(streams, stops_early);
}

}  // namespace weir::codec
