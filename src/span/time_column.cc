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

}  // namespace

void encode_times(Runs runs, std::span<const int64_t> times_ns, ByteWriter& out) {
  thread_local TimeStreams<NumberWriter> thread_streams;
  auto& streams = thread_streams;
  std::array<uint64_t, kPrecisionsNs.size()> last_counts{};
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

bool decode_times(Runs runs, std::string_view bytes, std::span<int64_t> times_ns) {
  thread_local TimeStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  std::array<uint64_t, kPrecisionsNs.size()> last_counts{};
  std::span<const uint64_t> before;
  for (const Run& run : runs) {
    const std::span<uint64_t> times(reinterpret_cast<uint64_t*>(&times_ns[run.begin]), run.size);
    const uint64_t start = streams.starts.get();
    if (start == kAsBefore) {
      if (before.size() != run.size) return false;
      std::ranges::copy(before, times.begin());
      continue;
    }
    const uint64_t precision = start - 1;
    if (precision >= kPrecisionsNs.size()) return false;
    last_counts[precision] = add_difference(last_counts[precision], streams.firsts.get());
    times[0] = last_counts[precision] * kPrecisionsNs[precision];
    if (run.size > 1) get_sequence(streams.rest, times);
    before = times;
  }
  return in.finished() && streams_finished(streams);
}

}  // namespace weir::codec
