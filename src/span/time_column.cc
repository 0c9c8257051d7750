#include "base/vectorized.h"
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

// The times that the runs of one line's fields share. They are decoded for the first that is not
// skipped.
class SharedTimes {
 public:
  SharedTimes(SequenceStreams<NumberReader>& in, std::span<int64_t> column)
      : in_(in), column_(column) {}

  uint32_t size() const { return size_; }

  void begin(uint64_t first_ns, uint32_t size) {
    finish();
    first_ns_ = first_ns;
    size_ = size;
    decoded_ = nullptr;
  }
  void finish() {
    if (decoded_ == nullptr && size_ > 1) skip_sequence(in_, size_);
  }

  void give_to(const Run& run) {
    auto* times = reinterpret_cast<uint64_t*>(&column_[run.begin]);
    if (decoded_ == nullptr) {
      // Reading back what has just been stored in another width would stall the processor.
      uint64_t* room = size_ <= kShortRunRows ? few_.data() : times;
      room[0] = first_ns_;
      if (size_ == 1) {
        times[0] = first_ns_;
        decoded_ = room;
        return;
      }
      get_sequence(in_, {room, size_});
      decoded_ = room;
    }
    if (run.is_short_in(column_)) {
      std::memcpy(times, few_.data(), sizeof few_);
    } else if (decoded_ != times) {
      std::copy_n(decoded_, size_, times);
    }
  }

 private:
  SequenceStreams<NumberReader>& in_;
  std::span<int64_t> column_;
  uint64_t first_ns_ = 0;
  uint32_t size_ = 0;
  const uint64_t* decoded_ = nullptr;
  std::array<uint64_t, kShortRunRows> few_{};
};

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

WEIR_VECTORIZED bool decode_times(Runs runs, int64_t least_ns, std::string_view bytes,
                                  std::span<int64_t> times_ns) {
  thread_local TimeStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  auto last_counts = in_each_precision(least_ns);
  const bool stops_early = runs.back().skipped;
  Scratch starts;
  Scratch firsts;
  streams.starts.get_all(starts.first(runs.size()), 0);
  const size_t first_count = runs.size() - std::ranges::count(starts.first(runs.size()), kAsBefore);
  streams.firsts.get_all(firsts.first(first_count), 0);
  const uint64_t* next_first = &firsts[0];
  SharedTimes shared(streams.rest, times_ns);
  for (size_t i = 0; i < runs.size(); ++i) {
    const Run& run = runs[i];
    if (starts[i] != kAsBefore) {
      const uint64_t precision = starts[i] - 1;
      if (precision >= kPrecisionsNs.size()) return false;
      last_counts[precision] = add_difference(last_counts[precision], *next_first++);
      shared.begin(last_counts[precision] * kPrecisionsNs[precision], run.size);
    }
    if (run.size != shared.size()) return false;
    if (!run.skipped) shared.give_to(run);
  }
  shared.finish();
  return in.finished() && streams_finished(streams, stops_early);
}

}  // namespace weir::codec
