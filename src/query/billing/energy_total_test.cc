// Random meters with random troubles, against what their customers really took.
#include <random>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

constexpr int kStart = 400;  // the period, in quarter hours
constexpr int kStop = 700;
constexpr int64_t kModulus = 100'000'000;

enum class Load : uint8_t { steady, spiky, solar, charger, idle, wakes_up, count };
enum class Trouble : uint8_t { glitch, stuck, garbage, gap, bad_quality, exchange, reset, count };

class Customer {
 public:
  Customer(uint64_t seed, int troubles) : random_(seed) {
    const auto load = static_cast<Load>(below(int(Load::count)));
    rests_ = load > Load::spiky;
    per_quarter_ = below(4) == 0 ? 3 : 1;
    in_float_kwh_ = below(4) == 0;
    rolls_over_ = !in_float_kwh_ && below(5) == 0;
    // Often the period has only just ended.
    const int quarters = kStop + (below(3) == 0 ? below(3) : 400);
    taken_.push_back(0);
    for (int at = 0; at < quarters * per_quarter_; ++at) {
      taken_.push_back(taken_.back() + take(load, at / per_quarter_) / per_quarter_);
    }
    const int64_t first = rolls_over_ ? kModulus - 1 - taken_[moment()] - below(100)
                                      : 1'000'000 + below(in_float_kwh_ ? 4'000'000 : 50'000'000);
    for (const int64_t taken : taken_) samples_.push_back({(first + taken) % kModulus});
    std::vector<Trouble> all;
    while (troubles-- > 0) all.push_back(static_cast<Trouble>(below(int(Trouble::count))));
    // What befalls the meter comes before what befalls its readings.
    std::ranges::sort(all, std::greater());
    for (const Trouble trouble : all) add(trouble);
  }

  Meter meter() {
    test_store::Tick tick;
    const int64_t jitter_ns = below(2) * 20'000'000'000;
    for (size_t at = 0; at < samples_.size(); ++at) {
      const Sample& sample = samples_[at];
      if (sample.lost && at > 0) continue;
      const int64_t time_ns = at * kQuarterNs / per_quarter_ + below(2 * jitter_ns + 1) - jitter_ns;
      const auto kwh = static_cast<float>(static_cast<double>(sample.value) / 1000);
      tick.writes.push_back(in_float_kwh_ ? real("m", time_ns, kwh)
                                          : whole("m", time_ns, sample.value));
      if (has_quality_) tick.writes.push_back(whole("m q", time_ns, sample.bad ? 8 : 0));
    }
    return Meter(tick);
  }

  Metering metering() const {
    return {.modulus = rolls_over_ ? uint64_t{kModulus} : 0,
            .quality = has_quality_ ? std::optional(QualityFilter{"q", "0"}) : std::nullopt};
  }

  // In Wh.
  double taken(int first, int last) const {
    return static_cast<double>(taken_[last * per_quarter_] - taken_[first * per_quarter_]);
  }
  bool rests() const { return rests_; }
  int unit() const { return in_float_kwh_ ? 1000 : 1; }
  // Two float32 registers of up to 65,536 kWh are each within 2 Wh.
  double error_max() const { return in_float_kwh_ ? 4 : 0; }

  // Whether a person who knew what had happened could read the total off the two edges.
  bool is_billable() const {
    const auto sound = [&](int quarter) { return !samples_[quarter * per_quarter_].spoiled; };
    return sound(kStart) && sound(kStop) && !broken_ && !looks_stuck_;
  }

 private:
  struct Sample {
    int64_t value = 0;
    bool spoiled = false;
    bool lost = false;
    bool bad = false;
  };

  int64_t below(int64_t limit) { return static_cast<int64_t>(random_() % limit); }

  int64_t take(Load load, int quarter) {
    const int of_day = quarter % 96;
    switch (load) {
      case Load::steady:
        return 200 + below(700);
      case Load::spiky:
        return 30 + below(60) + (below(20) == 0 ? below(2000) : 0);
      case Load::solar:
        return std::max(0, 600 - (of_day - 50) * (of_day - 50)) * (1 + below(4));
      case Load::charger:
        return quarter % 250 >= 238 ? 2700 + below(99) : below(3);
      case Load::wakes_up:
        return quarter >= 600 && quarter < 610 ? 900 + below(900) : 0;
      default:
        return 0;
    }
  }

  // Half of all troubles strike at or beside an edge.
  size_t moment() {
    const int64_t near_edge = (below(2) == 0 ? kStart : kStop) * per_quarter_ + below(5) - 2;
    const int64_t at = below(2) == 0 ? near_edge : 1 + below(kStop * per_quarter_);
    return std::min<size_t>(at, taken_.size() - 1);
  }

  int64_t wild_value() {
    const std::array<int64_t, 6> values{
        0, 1421, 65535, 4294967295, 200'000'000 + below(1 << 30), below(90'000)};
    // Just after a roll-over, a small value could be true.
    return values[rolls_over_ ? 3 + below(2) : below(values.size())];
  }

  void add(Trouble trouble) {
    const size_t at = moment();
    if (trouble == Trouble::exchange || trouble == Trouble::reset) return renumber(trouble, at);
    const size_t length = trouble == Trouble::glitch    ? 1
                          : trouble == Trouble::garbage ? 2 + below(3)
                                                        : 2 + below(40);
    const int64_t stuck = wild_value();
    has_quality_ |= trouble == Trouble::bad_quality;
    for (Sample& sample : std::span(samples_).subspan(at, std::min(length, samples_.size() - at))) {
      sample.spoiled = true;
      if (trouble == Trouble::gap) {
        sample.lost = true;
      } else if (trouble == Trouble::bad_quality) {
        sample.bad = true;
        sample.value += below(600) - 300;
      } else if (!was_reset_) {  // or a small value could be true
        sample.value = trouble == Trouble::garbage ? wild_value() : stuck;
      } else {
        sample.value = 4294967295;
      }
    }
  }

  // A new meter differs from the old by more than the longest silence could hide.
  void renumber(Trouble trouble, size_t at) {
    if (rolls_over_ || was_reset_ || std::exchange(renumbered_, true)) return;
    was_reset_ = trouble == Trouble::reset;
    const int64_t offset = was_reset_      ? -samples_[at - 1].value
                           : below(2) == 0 ? 600'000 + below(20'000'000)
                                           : -600'000 - below(300'000);
    for (Sample& sample : std::span(samples_).subspan(at)) sample.value += offset;
    looks_stuck_ = at <= size_t{kStart} * per_quarter_ && taken_[at] == taken_.back();
    broken_ = at > size_t{kStart} * per_quarter_ && at <= size_t{kStop} * per_quarter_;
  }

  std::mt19937_64 random_;
  int per_quarter_ = 1;  // readings
  bool rests_ = false;
  bool in_float_kwh_ = false;
  bool rolls_over_ = false;
  bool has_quality_ = false;
  bool renumbered_ = false;
  bool was_reset_ = false;
  bool broken_ = false;       // within the period
  bool looks_stuck_ = false;  // it has not moved since
  std::vector<int64_t> taken_;
  std::vector<Sample> samples_;
};

class EnergyTotal : public testing::TestWithParam<int> {};

TEST_P(EnergyTotal, IsNeverWrongAndSeldomWithheldWithoutNeed) {
  constexpr uint64_t kSeeds = 500;
  int billable = 0;
  int withheld = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Customer customer(seed * 10 + GetParam(), GetParam());
    const Meter meter = customer.meter();
    Metering metering =
        customer.rests() ? resting(Sensor::kForever, customer.metering()) : customer.metering();
    const Total total = meter.total(kStart, kStop, metering);
    if (total.amount) {
      EXPECT_NEAR(*total.amount * customer.unit(), customer.taken(kStart, kStop),
                  customer.error_max())
          << "seed " << seed << ": " << total.flags;
    }
    // No declaration vouches for a rest that a trouble begins or ends.
    const bool rests_in_trouble =
        customer.rests() && GetParam() > 0 &&
        total.reason.find("next to a fall or a leap") != std::string::npos;
    const bool is_billable = customer.is_billable() && !rests_in_trouble;
    billable += is_billable ? 1 : 0;
    withheld += is_billable && !total.amount ? 1 : 0;

    metering.scale = customer.unit();
    for (int quarter = kStart; const Interval& one : meter.intervals(kStart, kStop, metering)) {
      const double taken = customer.taken(quarter, quarter + 1);
      if (one.exact) {
        EXPECT_NEAR(*one.energy, taken, customer.error_max())
            << "seed " << seed << ", quarter " << quarter;
      }
      ++quarter;
    }
  }
  fmt::print("{} troubles: {} of {} billable totals withheld\n", GetParam(), withheld, billable);
  EXPECT_LE(withheld, billable * (0.001 + 0.025 * GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Troubles, EnergyTotal, testing::Values(0, 1, 2, 5));

}  // namespace
}  // namespace weir::test_query
