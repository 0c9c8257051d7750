#include <utility>

#include "base/copy.h"
#include "base/vectorized.h"
#include "span/columns.h"
#include "span/residuals.h"

namespace weir::codec {
namespace {

template <class Stream>
struct TickStreams {
  Stream guides;
  Stream lags_ms;  // of runs guided by time, each from the one before
  ResidualStreams<Stream> residuals;
};

// What predicts a row's tick.
enum class Guide : uint8_t {
  as_before,     // exactly the ticks of the run before: fields of one line
  time,          // the first tick to reach the row's time plus a lag: a collector that streams
  neighbour,     // the same row of the run before: one collector's batches
  previous_row,  // back-fill
};

constexpr uint64_t kNsPerMs = 1'000'000;

struct Model {
  Guide guide = Guide::time;
  uint64_t lag_ms = 0;
};

struct Context {
  const TickTable& table;
  std::span<const int64_t> times_ns;
  std::span<const Position> before;  // the ticks of the run before; never empty
};

// The one definition of the guides. Calls `visit(index, prediction)`, which returns the true tick.
template <class Visit>
void predict(Model model, const Context& context, size_t count, const Visit& visit) {
  if (model.guide == Guide::time) {
    context.table.for_each_tick(context.times_ns.first(count), model.lag_ms * kNsPerMs, visit);
  } else if (model.guide == Guide::previous_row) {
    uint64_t guess = context.before[0].value;
    for (size_t i = 0; i < count; ++i) guess = visit(i, guess);
  } else {
    for (size_t i = 0; i < count; ++i) {
      visit(i, context.before[std::min(i, context.before.size() - 1)].value);
    }
  }
}

// The lag that puts the typical row's time in the middle of its tick.
uint64_t typical_lag_ms(const Context& context, std::span<const Position> ticks) {
  std::array<int64_t, 15> lags_ns{};
  const size_t count = std::min(lags_ns.size(), ticks.size());
  for (size_t i = 0; i < count; ++i) {
    const size_t row = i * ticks.size() / count;
    const uint64_t tick = ticks[row].value;
    const int64_t middle_ns =
        context.table.reach_ns(tick) / 2 + context.table.reach_ns(tick > 0 ? tick - 1 : 0) / 2;
    lags_ns[i] = static_cast<int64_t>(static_cast<uint64_t>(middle_ns) - context.times_ns[row]);
  }
  std::nth_element(lags_ns.begin(), lags_ns.begin() + count / 2, lags_ns.begin() + count);
  return static_cast<uint64_t>(lags_ns[count / 2] / static_cast<int64_t>(kNsPerMs));
}

// Tries each model on the start of the run, until one is nearly free.
Model choose_model(const Context& context, std::span<const Position> ticks, uint64_t last_lag_ms) {
  const size_t sample = std::min(ticks.size(), 24 + ticks.size() / 16);
  Model best;
  size_t best_bits = std::numeric_limits<size_t>::max();
  const auto settles = [&](Model model) {
    size_t bits = 0;
    if (model.guide == Guide::time && model.lag_ms != 0) {
      bits = width_of(difference(last_lag_ms, model.lag_ms)) * sample / ticks.size() + 2;
    }
    predict(model, context, sample, [&](size_t i, uint64_t guess) {
      if (guess != ticks[i].value) bits += width_of(difference(guess, ticks[i].value)) + 2;
      return ticks[i].value;
    });
    if (bits < best_bits) {
      best = model;
      best_bits = bits;
    }
    return best_bits * 4 <= sample;
  };
  if (!settles({Guide::time}) && !settles({Guide::neighbour}) && !settles({Guide::previous_row}) &&
      (last_lag_ms == 0 || !settles({Guide::time, last_lag_ms}))) {
    settles({Guide::time, typical_lag_ms(context, ticks)});
  }
  return best;
}

constexpr std::array<Position, 1> kBeforeFirstRun{};

}  // namespace

WEIR_VECTORIZED void encode_ticks(Runs runs, std::span<const int64_t> times_ns,
                                  std::span<const Position> ticks, const TickTable& table,
                                  ByteWriter& out) {
  thread_local TickStreams<NumberWriter> thread_streams;
  auto& streams = thread_streams;
  Scratch residuals;
  std::span<const Position> before = kBeforeFirstRun;
  uint64_t last_lag_ms = 0;
  for (const Run& run : runs) {
    const auto own = run.of(ticks);
    if (std::ranges::equal(own, before)) {
      streams.guides.put(static_cast<uint64_t>(Guide::as_before));
      continue;
    }
    const Context context{table, run.of(times_ns), std::exchange(before, own)};
    const Model model = choose_model(context, own, last_lag_ms);
    streams.guides.put(static_cast<uint64_t>(model.guide));
    if (model.guide == Guide::time) {
      streams.lags_ms.put(difference(std::exchange(last_lag_ms, model.lag_ms), model.lag_ms));
    }
    predict(model, context, run.size, [&](size_t i, uint64_t guess) {
      residuals[i] = difference(guess, own[i].value);
      return own[i].value;
    });
    put_residuals(streams.residuals, residuals.first(run.size));
  }
  flush_streams(streams, out);
}

WEIR_VECTORIZED bool decode_ticks(Runs runs, std::span<const int64_t> times_ns,
                                  std::string_view bytes, const TickTable& table,
                                  std::span<Position> ticks) {
  thread_local TickStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  Scratch residuals;
  std::span<const Position> before = kBeforeFirstRun;
  uint64_t lag_ms = 0;
  uint64_t highest = 0;
  for (const Run& run : runs) {
    const auto own = run.of(ticks);
    const auto guide = static_cast<Guide>(streams.guides.get());
    if (guide == Guide::as_before) {
      if (before.size() != run.size) return false;
      copy_to(before, own.begin());
      continue;
    }
    if (guide == Guide::time) lag_ms = add_difference(lag_ms, streams.lags_ms.get());
    get_residuals(streams.residuals, residuals.first(run.size));
    const Context context{table, run.of(times_ns), std::exchange(before, own)};
    predict({guide, lag_ms}, context, run.size, [&](size_t i, uint64_t guess) {
      const uint64_t tick = add_difference(guess, residuals[i]);
      highest = std::max(highest, tick);
      return own[i].value = tick;
    });
  }
  return highest < table.size() && in.finished() && streams_finished(streams);
}

}  // namespace weir::codec
