// For tests: bills a meter whose samples are given.
#pragma once

#include <gtest/gtest.h>

#include "query/test_pages.h"
#include "query/test_replica.h"

namespace weir::test_query {

inline constexpr int64_t kMinuteNs = 60'000'000'000;
inline constexpr int64_t kQuarterNs = 15 * kMinuteNs;

inline Metering resting(Duration rests, Metering metering = {}) {
  metering.rests_ns = rests.count();
  return metering;
}

struct Interval {
  std::optional<int64_t> energy;
  bool exact = false;
  std::string flags;
  uint64_t readings = 0;
  int64_t start = 0;  // the registers that it runs between
  int64_t end = 0;

  std::string line() const { return (energy ? std::to_string(*energy) : "?") + " " + flags; }
};

struct Total {
  std::optional<double> amount;
  std::string reason;
  std::string flags;
};

// The first series that is written is the register.
class Meter {
 public:
  explicit Meter(const test_store::Tick& tick, const Sensor& declared = {})
      : holding_(chain_of(tick)), sensors_({{"", "*", declared}}) {}
  // The plant is copied after `shared`, and the office follows the copy, whose seam has `seam`.
  Meter(const test_store::Tick& shared, const test_store::Tick& old, const test_store::Tick& seam)
      : Meter(shared) {
    holding_.fork(chain_of(shared), old, seam);
  }

  std::vector<Interval> intervals(int first, int last, Metering metering = {}) const {
    for (int quarter = first; quarter <= last; ++quarter) {
      metering.edges_ns.push_back(quarter * kQuarterNs);
    }
    std::vector<Interval> all;
    for (const Page& page : run(EnergyScan{complete(metering)})) {
      for (size_t row = 0; row < page.size(); ++row) {
        const auto bits = [&](size_t cell) { return page.cells[cell].bits[row]; };
        all.push_back({{},
                       bits(EnergyScan::exact) != 0,
                       page.texts[bits(EnergyScan::flags)],
                       bits(EnergyScan::readings),
                       static_cast<int64_t>(bits(EnergyScan::start_register)),
                       static_cast<int64_t>(bits(EnergyScan::end_register))});
        if (page.cells[EnergyScan::energy].type[row] != kNullType) {
          all.back().energy = bits(EnergyScan::energy);
        }
      }
    }
    return all;
  }

  Total total(int first, int last, Metering metering = {}) const {
    metering.edges_ns = {first * kQuarterNs, last * kQuarterNs};
    const Page page = run(EnergyTotalScan{complete(metering)}).at(0);
    const auto bits = [&](size_t cell) { return page.cells[cell].bits[0]; };
    const auto known = [&](size_t cell) { return page.cells[cell].type[0] != kNullType; };
    Total total{.flags = page.texts[bits(EnergyTotalScan::flags)]};
    EXPECT_NE(known(EnergyTotalScan::total), known(EnergyTotalScan::reason));
    if (known(EnergyTotalScan::reason)) {
      total.reason = page.texts[bits(EnergyTotalScan::reason)];
    } else {
      total.amount = (static_cast<double>(bits(EnergyTotalScan::total_high)) * 0x1p64 +
                      static_cast<double>(bits(EnergyTotalScan::total))) /
                     1e6;
    }
    return total;
  }

 private:
  static Chain chain_of(const test_store::Tick& tick) {
    Chain chain(1);
    chain.add(tick);
    return chain;
  }

  static Metering complete(Metering metering) {
    metering.horizon_ns = 1'000'000 * kMinuteNs;
    if (metering.tolerance_ns == 0) metering.tolerance_ns = kMinuteNs;
    metering.step_ns = kQuarterNs;
    return metering;
  }

  std::vector<Page> run(const ScanKind& kind) const {
    CollectedPages pages;
    EXPECT_EQ(run_scan(*holding_.snapshot(), {.series = {0}}, kind, pages, sensors_), ok());
    return pages.all;
  }

  Holding holding_;
  SensorCatalog sensors_;
};

}  // namespace weir::test_query
