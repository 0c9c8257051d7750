// Seeded histories for this module's tests: every kind of time and value that the codec knows, and
// some that it does not.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "span/encode.h"
#include "span/merge.h"
#include "span/reader.h"
#include "span/rows.h"

namespace weir::test_spans {

inline constexpr int64_t kStartNs = 1'800'000'000'000'000'000;
inline constexpr int64_t kTickNs = 72'000'000;

inline uint64_t bits_of(double value) { return std::bit_cast<uint64_t>(value); }

template <class T>
T must(Result<T> result) {
  if (!result.ok()) ADD_FAILURE() << result.status();
  return std::move(result).value();
}

// Row by row, comparing texts rather than their indexes.
inline bool same_rows(const Rows& a, const Rows& b) {
  if (a.series != b.series || a.time_ns != b.time_ns || a.type != b.type ||
      a.position != b.position) {
    return false;
  }
  for (size_t i = 0; i < a.type.size(); ++i) {
    const bool same = a.type[i] == ValueType::string ? a.texts[a.bits[i]] == b.texts[b.bits[i]]
                                                     : a.bits[i] == b.bits[i];
    if (!same) return false;
  }
  return true;
}

inline Boundary boundary(uint64_t tick) {
  return {Position{3 * tick}, tick * 0x9e3779b97f4a7c15, Duration(tick * kTickNs),
          kStartNs + static_cast<int64_t>(tick) * kTickNs};
}

inline SeriesName name_of(SeriesId id) { return {"db", fmt::format("m,id={}", id), "value"}; }

// Ticks (after, last] of a chain whose first tick registers all series.
inline SpanContents contents(uint64_t after, uint64_t last, SeriesId series_count) {
  SpanContents made{.header = {.source = "s01",
                               .lineage = 7,
                               .after = boundary(after),
                               .last = boundary(last),
                               .series_before = after == 0 ? 0 : series_count,
                               .series_after = series_count}};
  for (uint64_t tick = after + 1; tick < last; ++tick) {
    made.inner_boundaries.push_back(boundary(tick));
  }
  for (SeriesId id = made.header.series_before; id < series_count; ++id) {
    made.names.push_back({id, name_of(id)});
  }
  return made;
}

// The plain model of a span's order.
inline Rows stably_sorted(const Rows& rows) {
  std::vector<size_t> order(rows.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {},
                           [&](size_t i) { return std::pair(rows.series[i], rows.time_ns[i]); });
  Rows sorted;
  for (const size_t i : order) append_rows(sorted, rows, i, i + 1);
  return sorted;
}

class History {
 public:
  History(uint64_t seed, SeriesId series_count)
      : random_(seed), counts_(series_count), salt_(random_() % 1000) {}

  // The rows of one tick. Low series are far busier than high ones.
  Rows tick(uint64_t number, size_t row_count) {
    Rows rows;
    for (size_t i = 0; i < row_count; ++i) {
      const uint64_t highest = random_() % counts_.size();
      const auto series = static_cast<SeriesId>(random_() % (highest + 1));
      add_value(rows, series, time_of(series, number), boundary(number).position);
      ++counts_[series];
    }
    return rows;
  }

 private:
  uint64_t extreme() {
    constexpr std::array<uint64_t, 10> kExtremes = {0,
                                                    1,
                                                    ~0ULL,
                                                    1ULL << 63,
                                                    (1ULL << 63) - 1,
                                                    0x7ff0000000000000,
                                                    0xfff0000000000000,
                                                    0x7ff8000000000000,
                                                    0x7ff0000000000001,
                                                    0x7fefffffffffffff};
    return kExtremes[random_() % kExtremes.size()];
  }

  int64_t time_of(SeriesId series, uint64_t tick) {
    const int64_t count = counts_[series];
    switch ((series + salt_) % 7) {
      case 0:
        return kStartNs + count * 20'000'000;
      case 1:
        return kStartNs + (count * 100 + static_cast<int64_t>(random_() % 7)) * 1'000'000;
      case 2:
        return boundary(tick).wall_ns - static_cast<int64_t>(random_() % kTickNs);
      case 3:
        return kStartNs + static_cast<int64_t>(random_() % 3);
      case 4:
        return static_cast<int64_t>(random_() % 2 == 0 ? extreme() : random_());
      case 5:
        return -count * 1'000'000'000;
      default:
        return boundary(tick).wall_ns - 5 * kTickNs;
    }
  }

  void add_value(Rows& rows, SeriesId series, int64_t time_ns, Position position) {
    const auto add = [&](ValueType type, uint64_t bits) {
      append_row(rows, series, time_ns, type, bits, position);
    };
    const double wave =
        230 * std::sin(counts_[series] / 50.0) + static_cast<double>(random_() % 1000) / 997;
    const double decimal = std::round(wave * 100) / 100;
    const uint64_t kind = (series + salt_) % 13;
    switch (kind == 12 ? random_() % 12 : kind) {
      case 0:
        return add(ValueType::float64, bits_of(decimal));
      case 1:
        return add(ValueType::float64, bits_of(static_cast<float>(wave)));
      case 2:
        return add(ValueType::float64, bits_of(static_cast<float>(decimal)));
      case 3:
        return add(ValueType::float64, bits_of(wave));
      case 4:
        return add(ValueType::float64, random_() % 20 == 0 ? extreme() : bits_of(decimal * 3));
      case 5:
        return add(ValueType::float64, random_() % 2 == 0 ? extreme() : random_());
      case 6:
        return add(ValueType::integer, static_cast<int64_t>(wave) * 4096);
      case 7:
        return add(ValueType::integer, extreme());
      case 8:
        return add(ValueType::unsigned_integer, counts_[series] * 1000ULL + random_() % 9);
      case 9:
        return add(ValueType::boolean, static_cast<uint64_t>(wave > 0));
      case 10:
        return add(ValueType::float64, bits_of(std::round(wave / 100)));
      default:
        return append_text_row(rows, series, time_ns, std::string(random_() % 4 * 9, 'x'),
                               position);
    }
  }

  std::mt19937_64 random_;
  std::vector<uint32_t> counts_;
  uint64_t salt_;
};

struct Chain {
  std::vector<SpanPtr> spans;  // one a tick
  Rows rows;                   // in write order
};

inline Chain make_chain(uint64_t seed, SeriesId series_count, size_t ticks, size_t rows_max) {
  History history(seed, series_count);
  std::mt19937_64 random(seed);
  Chain chain;
  for (uint64_t tick = 1; tick <= ticks; ++tick) {
    const Rows rows = history.tick(tick, random() % 8 == 0 ? 0 : random() % (rows_max + 1));
    chain.spans.push_back(must(encode_span(contents(tick - 1, tick, series_count), rows)));
    append_rows(chain.rows, rows, 0, rows.size());
  }
  return chain;
}

// Devices of four fields, whose lines have jittered times and share their ticks.
struct Devices {
  uint64_t seed = 1;
  SeriesId series_count = 8;
  size_t ticks = 3;
  size_t lines_per_tick = 10;  // of each device
  uint64_t missing_percent = 10;
  uint64_t jitter_ns = 100'000;
  uint64_t rewritten_percent = 0;
};

inline Chain make_chain(const Devices& devices) {
  std::mt19937_64 random(devices.seed);
  Chain chain;
  for (uint64_t tick = 1; tick <= devices.ticks; ++tick) {
    Rows rows;
    for (size_t line = 0; line < devices.lines_per_tick; ++line) {
      int64_t time_ns = 0;
      for (SeriesId id = 0; id < devices.series_count; ++id) {
        if (id % 4 == 0) {
          const bool rewrites = chain.rows.size() > 0 && random() % 100 < devices.rewritten_percent;
          time_ns =
              rewrites
                  ? chain.rows.time_ns[random() % chain.rows.size()]
                  : boundary(tick).wall_ns +
                        static_cast<int64_t>(line * 10'000 + random() % (devices.jitter_ns + 1));
        }
        if (random() % 100 < devices.missing_percent) continue;
        append_row(rows, id, time_ns, ValueType::integer, random() % 16, boundary(tick).position);
      }
    }
    chain.spans.push_back(must(encode_span(contents(tick - 1, tick, devices.series_count), rows)));
    append_rows(chain.rows, rows, 0, rows.size());
  }
  return chain;
}

inline MergeOptions sealing() {
  return {.name_of = [](SeriesId id) -> Result<SeriesName> { return name_of(id); }};
}

}  // namespace weir::test_spans
