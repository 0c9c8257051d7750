// For tests: a seeded population of sites that work and rest, and of collectors that freeze.
#pragma once

#include <random>

#include "query/billing/test_meter.h"

namespace weir::test_query::sites {

inline constexpr int kHour = 60;  // times are in minutes
inline constexpr int kDay = 24 * kHour;
inline constexpr int kStart = 14 * kDay;  // of the period that is billed
inline constexpr int kStop = 44 * kDay;

struct Register {
  const char* name;
  int poll = 15;    // minutes between readings
  int digit = 1;    // Wh in its last digit
  int refresh = 1;  // minutes between its updates
  bool is_small = false;
};
inline constexpr std::array kRegisters{Register{"fine"},
                                       Register{"fast", 1},
                                       Register{"slow", 6 * kHour},
                                       Register{"coarse", 15, 1000},
                                       Register{"coarse_fast", 1, 1000},
                                       Register{"hourly_fast", 1, 1, kHour},
                                       Register{.name = "small", .is_small = true}};

// The first four never rest.
enum class Load : uint8_t {
  steady,
  noisy,
  house,
  office,
  shop,
  weekdays,
  solar,
  charger,
  pump,
  compressor,
  boiler,
  heater,
  shed
};
inline constexpr std::array kLoadNames{"steady",   "noisy",  "house",   "office", "shop",
                                       "weekdays", "solar",  "charger", "pump",   "compressor",
                                       "boiler",   "heater", "shed"};

// In the first four, the meter and its collector are sound.
enum class Event : uint8_t {
  none,
  outage,
  shutdown,
  power_cut,
  freeze,
  freeze_and_silence,
  freeze_within,
  frequent_freezes,
  nightly_freezes,
  freezes_and_exchange,
  freeze_for_weeks,
  dead_for_weeks
};
inline constexpr std::array kEventNames{"none",
                                        "outage",
                                        "shutdown",
                                        "power_cut",
                                        "freeze",
                                        "freeze_and_silence",
                                        "freeze_within",
                                        "frequent_freezes",
                                        "nightly_freezes",
                                        "freezes_and_exchange",
                                        "freeze_for_weeks",
                                        "dead_for_weeks"};

class Site {
 public:
  Site(uint64_t seed, const Register& kind, Load load, Event event)
      : random_(seed * 1000 + static_cast<int>(load) * 20 + static_cast<int>(event)),
        kind_(kind),
        weekday_(below(7)),
        opens_(between(4, 9) * kHour),
        burst_(between(20, 200)) {
    // A third are billed within hours of the period's end.
    end_ = kStop + (below(3) == 0 ? between(15, 9 * kHour) : between(3, 12) * kDay);
    const Spell off = plan(event);
    const int size = between(8, 108);
    for (int minute = 0; minute < end_; ++minute) {
      const int64_t level = percent(load, minute) * size / 100;
      taken_.push_back(taken_.back() + (off.holds(minute) ? 0 : level));
    }
    for (int minute = 15; kind.is_small && minute < end_; minute += 15) {
      modulus_ = std::max(modulus_, 24 * (count(minute) - count(minute - 15)));
    }
  }

  double taken(int from = kStart, int to = kStop) const {
    return static_cast<double>(count(to) - count(from));
  }
  Metering metering() const { return {.modulus = static_cast<uint64_t>(modulus_)}; }

  // The longest time for which a sound collector would show one value.
  int64_t longest_rest_ns() const {
    int longest = 0;
    for (int minute = 0, since = 0; minute < end_; minute += kind_.poll) {
      if (count(minute) != count(since)) since = minute;
      longest = std::max(longest, minute - since);
    }
    return longest * kMinuteNs;
  }

  // The most that a sound collector would show in any quarter hour, and a tenth more.
  uint64_t energy_max() const {
    int64_t most = 0;
    for (int minute = 15; minute < end_; ++minute) {
      most = std::max(most, count(minute) - count(minute - 15));
    }
    return most + most / 10 + 1;
  }

  test_store::Tick samples() const {
    test_store::Tick tick;
    auto frozen = freezes_.begin();
    for (int minute = 0; minute < end_; minute += kind_.poll) {
      while (frozen != freezes_.end() && frozen->to <= minute) ++frozen;
      if (silence_.holds(minute)) continue;
      const bool lags = frozen != freezes_.end() && frozen->holds(minute);
      int64_t value = 5'000'000 + count(lags ? frozen->from : minute);
      if (minute >= exchanged_) value += exchange_days_ * (count(kStop) / (kStop / kDay) + 1);
      tick.writes.push_back(
          whole("m", minute * kMinuteNs, modulus_ != 0 ? value % modulus_ : value));
    }
    return tick;
  }

 private:
  struct Spell {
    int from = 0;
    int to = 0;
    bool holds(int minute) const { return minute > from && minute < to; }
  };

  int below(int limit) { return static_cast<int>(random_() % limit); }
  int between(int low, int high) { return low + below(high - low + 1); }
  // Each doubling is about as likely as the next.
  int spread(int low, int doublings) { return between(low, 2 * low) << below(doublings); }
  int64_t count(int minute) const { return taken_[minute - minute % kind_.refresh] / kind_.digit; }

  Spell around(int minute, int length) {
    const int from = minute - between(1, length - 1);
    return {from, from + length};
  }

  // Returns the time in which the site really takes nothing.
  Spell plan(Event event) {
    const int edge = below(3) == 0 ? kStart : kStop;
    const int within = kStart + between(5 * kDay, 20 * kDay);
    switch (event) {
      case Event::outage:
        silence_ = around(within, spread(kHour, 6));
        break;
      case Event::shutdown:
        return around(edge, spread(kDay, 3));
      case Event::power_cut:
        return around(edge, spread(20, 4));
      case Event::freeze_and_silence:
        freezes_ = {around(edge, spread(30, 6))};
        silence_ = {freezes_[0].to - 1, freezes_[0].to + spread(kHour, 6)};
        break;
      case Event::freeze:
      case Event::freeze_within:
        freezes_ = {around(event == Event::freeze ? edge : within, spread(30, 7))};
        break;
      case Event::freezes_and_exchange:
        silence_ = around(within, kDay);
        exchanged_ = silence_.to;
        exchange_days_ = between(30, 60);
        [[fallthrough]];
      case Event::frequent_freezes:
        for (int length = spread(20, 4), at = 0; at < end_; at = freezes_.back().to) {
          at += between(length, 8 * length);
          freezes_.push_back({at, at + between(length / 2, 2 * length)});
        }
        break;
      case Event::nightly_freezes:
        for (Spell night = around(kDay, spread(30, 3)); night.from < end_;) {
          freezes_.push_back(night);
          night = {night.from + kDay, night.to + kDay};
        }
        break;
      case Event::dead_for_weeks:
      case Event::freeze_for_weeks:
        freezes_ = {{kStop - between(1, 20) * kDay, kStop + between(22, 40) * kDay}};
        end_ = freezes_[0].to + 5 * kDay;
        if (event == Event::dead_for_weeks) exchanged_ = freezes_[0].to;
        break;
      default:
        break;
    }
    return {};
  }

  // Of the site's size. Minutes must come in order.
  int percent(Load load, int minute) {
    const int clock = minute % kDay;
    const int hour = clock / kHour;
    const bool is_workday = (minute / kDay + weekday_) % 7 < 5;
    if (minute % 15 == 0) noise_ = below(100);
    if (clock == 0) today_ = below(100);
    const int steady = 80 + noise_ * 2 / 5;
    switch (load) {
      case Load::steady:
        return steady;
      case Load::noisy:
        return 30 + noise_ * 3 / 2;
      case Load::house:
        return steady / 4 + (runs(minute, 25, hour >= 6 ? 120 : 600) ? level_ : 0);
      case Load::office:
        return is_workday && hour >= 8 && hour < 17 ? 3 * steady : steady / 4;
      case Load::shop:
        return is_workday && clock >= opens_ + today_ && clock < 18 * kHour + today_ ? steady : 0;
      case Load::weekdays:
        return is_workday ? steady : 0;
      case Load::solar:
        return std::max(0, 130'000 - (clock - 720) * (clock - 720)) / 500 * (20 + today_) / 100 *
               steady / 100;
      case Load::charger:
        return today_ < 60 && (clock + 4 * kHour) % kDay < 2 * kHour + 4 * today_ ? 1000 : 0;
      case Load::pump:
        return runs(minute, 10, 300) ? 800 : 0;
      case Load::compressor:
        return runs(minute, 120, 40) ? steady : 0;
      case Load::boiler:  // its burst is `burst_` percent of what a night would take by day
        if (clock < opens_ || clock >= opens_ + 14 * kHour) return 0;
        return clock < opens_ + 15 ? 40 * burst_ : steady;
      case Load::heater:
        if (!runs(minute, 90, 300)) return 0;
        return minute < switched_ + 15 ? 8 * steady : steady;
      default:
        return runs(minute, 30, 500) ? level_ : 0;
    }
  }

  // Switches on and off at random, for about this long each time.
  bool runs(int minute, int on, int off) {
    if (minute >= next_switch_) {
      is_on_ = !is_on_;
      switched_ = minute;
      next_switch_ = minute + (is_on_ ? on : off) * between(20, 180) / 100;
      level_ = spread(30, 5);
    }
    return is_on_;
  }

  std::mt19937_64 random_;
  const Register kind_;
  const int weekday_;
  const int opens_;
  const int burst_;
  int end_ = 0;
  std::vector<int64_t> taken_{0};  // in Wh, by minute
  int64_t modulus_ = 0;

  std::vector<Spell> freezes_;
  Spell silence_;
  int exchanged_ = INT32_MAX;
  int exchange_days_ = -200;  // of use, by which the new register is ahead

  int noise_ = 0;
  int today_ = 0;
  bool is_on_ = false;
  int switched_ = 0;
  int next_switch_ = 0;
  int level_ = 0;
};

}  // namespace weir::test_query::sites
