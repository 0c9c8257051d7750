// Fine, coarse, fast and slow registers, sound or with one fault, against their true use.
#include <random>

#include "query/billing/test_meter.h"

namespace weir::test_query {
namespace {

constexpr int kHour = 60;  // times are in minutes
constexpr int kDay = 24 * kHour;
constexpr int kStart = 4 * kDay;
constexpr int kStop = 14 * kDay;
constexpr int kEnd = 22 * kDay;

struct Register {
  const char* name;
  int poll;     // minutes between readings
  int digit;    // Wh in its last digit
  int refresh;  // minutes between its updates
};
constexpr std::array kRegisters{
    Register{"fine", 15, 1, 1},          Register{"fast", 1, 1, 1},
    Register{"slow", 6 * kHour, 1, 1},   Register{"coarse", 15, 1000, 1},
    Register{"coarse_fast", 1, 1000, 1}, Register{"hourly_fast", 1, 1, kHour}};

enum class Load : uint8_t { steady, office, solar, charger, pump, boiler, count };

// The first five leave the total provable.
enum class Event : uint8_t {
  none,
  outage,
  rollover,
  quick_turns,
  stray_zeros,
  reset_and_rest,
  turn_in_outage,
  too_fast,
  exchange_in_outage,
  late_serial,
  stand_in,
  freezes,
  freeze_with_zeros,
  count
};
constexpr std::array kEventNames{
    "none",           "outage",         "rollover",         "quick_turns",        "stray_zeros",
    "reset_and_rest", "turn_in_outage", "too_fast",         "exchange_in_outage", "late_serial",
    "stand_in",       "freezes",        "freeze_with_zeros"};

class Site {
 public:
  Site(uint64_t seed, const Register& kind, Event event)
      : random_(seed), kind_(kind), event_(event), at_(kStart + kDay + below(3 * kDay)) {
    // A fault shows only against a load that is known, so those sites have a steady one.
    const auto load = is_sound() ? static_cast<Load>(seed % int(Load::count)) : Load::steady;
    bursts_ = load == Load::boiler && kind.poll < kHour;
    const int64_t size = 8 + below(100);
    int64_t level = 0;
    for (int minute = 0; minute < kEnd; ++minute) {
      if (minute % 15 == 0) level = size * percent(load, minute) / 100;
      const bool rests = event == Event::reset_and_rest && during(minute, at_, 3 * kDay);
      taken_.push_back(taken_.back() + (rests ? 0 : level));
    }
    const int64_t daily = taken_.back() / (kEnd / kDay) / kind.digit + 1;
    if (event == Event::rollover || event == Event::reset_and_rest) {
      metering_.modulus = 100 * daily;
      first_ = metering_.modulus - count(at_) - (event == Event::rollover ? 0 : 3 * daily);
    }
    if (event == Event::turn_in_outage) metering_.modulus = 4 * daily;
    if (event == Event::quick_turns) metering_.modulus = std::max(6 * daily, 12 * step_max());
    if (event == Event::too_fast) {
      metering_.energy_max = std::max(2 * daily * std::max(15, kind.refresh) / kDay, int64_t{2});
    }
    daily_ = daily;
    if (is_sound()) declare();
  }

  bool is_sound() const { return event_ <= Event::stray_zeros; }
  double taken() const { return static_cast<double>(count(kStop) - count(kStart)); }

  Total bill() {
    test_store::Tick tick;
    for (int minute = 0; minute < kEnd; minute += kind_.poll) {
      if (const std::optional<int64_t> value = shown(minute)) {
        const int64_t modulus = metering_.modulus != 0 ? metering_.modulus : INT64_MAX;
        tick.writes.push_back(whole("m", minute * kMinuteNs, *value % modulus));
      }
    }
    for (int minute = 5; minute < kEnd; minute += kDay) {
      const bool other = (event_ == Event::late_serial && minute > kStop - 6 * kHour) ||
                         (event_ == Event::stand_in && during(minute, at_, 3 * kDay));
      tick.writes.push_back(whole("m serial", minute * kMinuteNs, other ? 2 : 1));
    }
    return Meter(tick).total(kStart / 15, kStop / 15, metering_);
  }

 private:
  int64_t below(int64_t limit) { return static_cast<int64_t>(random_() % limit); }
  static bool during(int minute, int from, int length) {
    return minute > from && minute < from + length;
  }
  int64_t count(int minute) const { return taken_[minute - minute % kind_.refresh] / kind_.digit; }

  void declare() {
    int rests = 0;
    for (int minute = 0, since = 0; minute < kEnd; minute += kind_.poll) {
      if (count(minute) != count(since)) since = minute;
      rests = std::max(rests, minute - since);
    }
    metering_.rests_ns = rests * kMinuteNs;
    for (int minute = 15; bursts_ && minute < kEnd; ++minute) {
      metering_.energy_max =
          std::max<uint64_t>(metering_.energy_max, count(minute) - count(minute - 15));
    }
  }

  // A roll-over is known only from the top tenth to the bottom tenth.
  int64_t step_max() const {
    int64_t most = 3;
    for (int minute = kind_.poll; minute < kEnd; minute += kind_.poll) {
      most = std::max(most, count(minute) - count(minute - kind_.poll));
    }
    return most;
  }

  int64_t percent(Load load, int minute) {
    const int hour = minute % kDay / kHour;
    switch (load) {
      case Load::steady:
        return 80 + below(40);
      case Load::office:
        return minute / kDay % 7 < 5 && hour >= 8 && hour < 17 ? 200 + below(200) : 15 + below(15);
      case Load::solar:
        return std::max(0, 36 - (hour - 12) * (hour - 12)) * (2 + below(8));
      case Load::charger:
        return minute / kDay % 2 == 0 && hour >= 21 ? 1000 + below(50) : 0;
      case Load::boiler:
        return minute % kDay == 6 * kHour ? 3000 : (hour >= 6 && hour < 22) * (20 + below(20));
      default:
        return below(20) == 0 ? 500 + below(1500) : 0;
    }
  }

  std::optional<int64_t> shown(int minute) {
    const int64_t value = first_ + count(minute);
    const auto unless = [](bool lost, int64_t kept) {
      return lost ? std::nullopt : std::optional(kept);
    };
    const bool flickers = minute != kStart && minute != kStop && below(10) < 4;
    switch (event_) {
      case Event::outage:
        return unless(during(minute, at_, 2 * kDay), value);
      case Event::stray_zeros:
        return flickers && during(minute, at_, 9 * kDay) ? 0 : value;
      case Event::reset_and_rest:
        return minute > at_ ? std::max<int64_t>(count(minute) - count(at_ + kHour), 0) : value;
      case Event::turn_in_outage:
        return unless(during(minute, at_, 4 * kDay + 6 * kHour), value);
      case Event::too_fast:
        return value + 14 * (count(std::clamp(minute, at_, at_ + kDay)) - count(at_));
      case Event::exchange_in_outage:
        return unless(during(minute, at_, 2 * kDay), value + (minute > at_ ? 12 * daily_ : 0));
      case Event::late_serial:
        return unless(during(minute, kStop - 18 * kHour, 12 * kHour),
                      value + (minute > kStop - 18 * kHour ? daily_ / 8 : 0));
      case Event::stand_in:
        return unless(during(minute, at_, 3 * kDay),
                      value - (minute > at_ ? count(at_ + 3 * kDay) - count(at_) : 0));
      case Event::freezes:
        for (const int from : {kStart - 3 * kDay, kStart + kDay, kStart + 4 * kDay, kStop - kDay}) {
          if (during(minute, from, 2 * kDay)) return first_ + count(from);
        }
        return value;
      case Event::freeze_with_zeros:
        if (!during(minute, kStop - kDay, 6 * kDay)) return value;
        return flickers ? 0 : first_ + count(kStop - kDay);
      default:
        return value;
    }
  }

  std::mt19937_64 random_;
  const Register kind_;
  const Event event_;
  const int at_;
  std::vector<int64_t> taken_{0};  // in Wh, by minute
  bool bursts_ = false;
  int64_t first_ = 5'000'000;
  int64_t daily_ = 0;  // its mean use, in the register's unit
  Metering metering_{.serial_field = "serial"};
};

class EnergyRegisters : public testing::TestWithParam<Register> {};

TEST_P(EnergyRegisters, SoundOnesAreBilledAndFaultyOnesAreNeverWrong) {
  constexpr int kSeeds = 60;
  for (int event = 0; event < int(Event::count); ++event) {
    int right = 0;
    int wrong = 0;
    bool sound = false;
    for (uint64_t seed = 0; seed < kSeeds; ++seed) {
      Site site(seed, GetParam(), static_cast<Event>(event));
      const Total total = site.bill();
      if (total.amount) ++(*total.amount == site.taken() ? right : wrong);
      sound = site.is_sound();
    }
    fmt::print("{} {}: {} right, {} wrong, {} withheld\n", GetParam().name, kEventNames[event],
               right, wrong, kSeeds - right - wrong);
    EXPECT_EQ(wrong, 0) << kEventNames[event];
    EXPECT_GE(right, sound ? kSeeds * 9 / 10 : 0) << kEventNames[event];
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, EnergyRegisters, testing::ValuesIn(kRegisters),
                         [](const auto& kind) { return std::string(kind.param.name); });

}  // namespace
}  // namespace weir::test_query
