// A substation's samples, made up from a seed.
//
// Four fifths come from a few 50 Hz phasor channels (mostly float32). The rest come from
// thousands of slow points with jittered times: decimals with a quality string, meter registers,
// noisy doubles, and switches and messages that report only on change. About one analog sample in
// a thousand is corrected ten seconds later, and as many are back-filled three hours late.
//
// Every sample is a pure function of the shape and the time, so stretches may be made in any
// order, on any thread, and cut anywhere: [a, b) and [b, c) together hold the rows of [a, c).
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "span/model.h"

namespace weir {

struct LoadShape {
  uint64_t seed = 1;
  double rate = 150'000;        // samples a second; above 0
  uint32_t series = 0;          // 0 keeps the proportion of 40,000 series to 150,000 samples/s
  bool incompressible = false;  // every value a random double, every time jittered
  int64_t start_ns = 0;         // when the substation starts to write; not negative
};

// One of several collectors. Each series belongs to exactly one.
struct Collector {
  uint32_t index = 0;
  uint32_t count = 1;
};

class Generator {
 public:
  explicit Generator(const LoadShape& shape);

  // Indexed by the rows' series ids, in the empty db. Ids are not in order of first appearance.
  const std::vector<SeriesName>& series() const { return series_; }
  // Every string that a sample can hold. Rows from here have these as their `texts`.
  static std::span<const std::string_view> texts();

  // Appends what is written during [from_ns, to_ns), with zero positions. A correction comes after
  // the row that it replaces; `replaced`, if given, gets a copy of that older row.
  void rows(int64_t from_ns, int64_t to_ns, Rows& out, Rows* replaced = nullptr,
            Collector collector = {}) const;

  // Appends rows from `rows` as line protocol, with nanosecond times.
  void format(const Rows& rows, std::string& out) const;
  // Both steps at once.
  std::string lines(int64_t from_ns, int64_t to_ns) const;

  enum class Kind : uint8_t { phasor, analog, meter, noisy, breaker, message };

  // Like devices, which report in turn, evenly spread over each period.
  struct Group {
    Kind kind = Kind::phasor;
    uint32_t devices = 0;
    uint32_t fields = 0;
    SeriesId first_series = 0;
    int64_t period_ns = 0;
  };

 private:
  void add_group(Kind kind, uint32_t devices, int64_t period_ns);

  LoadShape shape_;
  std::vector<Group> groups_;
  std::vector<SeriesName> series_;
  std::vector<SeriesId> line_of_;  // by series: the first series of the same device
};

}  // namespace weir
