#include "demo/generator.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>

#include "base/status.h"

namespace weir {
namespace {

using Kind = Generator::Kind;
using Group = Generator::Group;

constexpr int64_t kMillisecond = 1'000'000;
constexpr int64_t kPhasorPeriodNs = 20 * kMillisecond;
constexpr int64_t kCorrectionDelayNs = 10'000 * kMillisecond;
constexpr int64_t kBackFillAgeNs = 3 * 3'600'000 * kMillisecond;
constexpr uint64_t kRareOneIn = 1024;  // corrections, back-fill and bad quality
constexpr uint64_t kChangeOneIn = 16;  // switches and messages

// The first three are qualities.
constexpr std::array<std::string_view, 8> kTexts = {"OK (0x0)",
                                                    "UncertainLastUsableValue (0x40900000)",
                                                    "BadSensorFailure (0x808C0000)",
                                                    "Tap changer raised, automatic",
                                                    "Tap changer lowered, automatic",
                                                    "Door open",
                                                    "Överström steg 1, återinkoppling",
                                                    "Cooling fans=on"};

struct DeviceType {
  std::string_view measurement;
  std::vector<std::string_view> fields;
};

const DeviceType& type_of(Kind kind) {
  static const std::array<DeviceType, 6> types = {{
      {"phasor", {"v_a", "v_b", "v_c", "v_deg", "i", "i_deg", "power_w", "frequency"}},
      {"analog", {"value", "Quality"}},
      {"meter", {"energy_wh", "reactive_var", "power_kw"}},
      {"vibration", {"rms"}},
      {"breaker", {"closed"}},
      {"event", {"message"}},
  }};
  return types.at(static_cast<size_t>(kind));
}

// The finaliser of SplitMix64.
uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// In [-1, 1).
double noise(uint64_t dice) { return static_cast<double>(static_cast<int64_t>(dice)) * 0x1p-63; }

// A smooth swing in [-1, 1], with a phase and a period (4,096 to 8,192 slots) of the device's own.
double swing(uint64_t device, int64_t slot) {
  const double phase = noise(device + static_cast<uint64_t>(slot) * (device >> 13 | 1ULL << 51));
  return 4 * phase * (1 - std::abs(phase));
}

double decimal(double value, double scale) {
  return static_cast<double>(static_cast<int64_t>(value * scale)) / scale;
}

// Makes one group's rows. A device reports once a period; `slot` counts periods since 1970.
class GroupWriter {
 public:
  GroupWriter(const LoadShape& shape, const Group& group, Rows& out, Rows* replaced)
      : shape_(shape), group_(group), out_(out), replaced_(replaced) {}

  void write(int64_t from_ns, int64_t to_ns, Collector collector) {
    const int64_t first = turn_at(std::max(from_ns, shape_.start_ns));
    const int64_t end = turn_at(to_ns);
    int64_t slot = first / group_.devices;
    auto device = static_cast<uint32_t>(first % group_.devices);
    for (int64_t turn = first; turn < end; ++turn) {
      if (collector.count == 1 || device % collector.count == collector.index) {
        report(device, slot, turn - first_turn_);
      }
      if (++device == group_.devices) {
        device = 0;
        ++slot;
      }
    }
  }

 private:
  // How many reports the whole group has made before this time, since 1970.
  int64_t turn_at(int64_t time_ns) const {
    return static_cast<int64_t>(static_cast<__int128>(time_ns) * group_.devices / group_.period_ns);
  }

  void report(uint32_t device, int64_t slot, int64_t turns_since_start) {
    aim(device, slot);
    if (shape_.incompressible) {
      write_random();
      return;
    }
    const bool changed = dice_ % kChangeOneIn == 0 || turns_since_start < group_.devices;
    switch (group_.kind) {
      case Kind::phasor:
        write_phasor();
        break;
      case Kind::analog:
        write_analog(device, slot, turns_since_start / group_.devices);
        break;
      case Kind::meter:
        write_meter();
        break;
      case Kind::noisy:
        put_float(out_, 0, 3 + swing(device_, slot_) + 0.2 * noise(roll()));
        break;
      case Kind::breaker:
        if (changed) put(out_, 0, ValueType::boolean, roll() & 1);
        break;
      case Kind::message:
        if (changed) put(out_, 0, ValueType::string, 3 + roll() % (kTexts.size() - 3));
        break;
    }
  }

  void aim(uint32_t device, int64_t slot) {
    series_ = group_.first_series + device * group_.fields;
    device_ = mix(mix(shape_.seed) + series_);
    slot_ = slot;
    dice_ = mix(device_ + static_cast<uint64_t>(slot));
    time_ns_ = slot * group_.period_ns + jitter_ns();
  }

  // Under a quarter of the period, so that no two samples of a series share a time by chance.
  int64_t jitter_ns() const {
    const auto steps = static_cast<int64_t>(dice_ >> 54);
    if (shape_.incompressible) return steps * std::min<int64_t>(1000, group_.period_ns / 4096);
    return group_.period_ns >= 128 * kMillisecond ? steps % 32 * kMillisecond : 0;
  }

  uint64_t roll() {
    dice_ = dice_ * 0xd1342543de82ef95 + 1;
    return dice_ ^ dice_ >> 32;
  }

  void write_random() {
    for (uint32_t field = 0; field < group_.fields; ++field) {
      // The two top bits of the exponent differ, which rules out NaN, infinity and zero.
      const uint64_t bits = mix(roll()) & ~(1ULL << 61);
      put(out_, field, ValueType::float64, bits | (~bits >> 1 & 1ULL << 61));
    }
  }

  void write_phasor() {
    const double load = swing(device_, slot_);
    for (uint32_t phase = 0; phase < 3; ++phase) {
      put_float(out_, phase, static_cast<float>(76'200 - 300 * load + 150 * noise(roll())));
    }
    const double current = 380 + 60 * load + 2 * noise(roll());
    put_float(out_, 3, static_cast<float>(170 * load + 0.05 * noise(roll())));
    put_float(out_, 4, static_cast<float>(current));
    put_float(out_, 5, static_cast<float>(170 * load - 9 + 0.3 * noise(roll())));
    put_float(out_, 6, current * 225'786.3);
    put_float(out_, 7, decimal(50 - 0.04 * load + 0.002 * noise(roll()), 1e4));
  }

  double analog_value() const {
    const auto level = static_cast<double>(device_ % 400);
    return decimal(level + 20 * swing(device_, slot_) + 0.3 * noise(mix(dice_)),
                   device_ & 1024 ? 100 : 10);
  }

  void write_analog(uint32_t device, int64_t slot, int64_t slots_since_start) {
    const uint64_t fate = dice_ % kRareOneIn;
    const double stuck = -9999;
    put_float(out_, 0, fate == 0 ? stuck : analog_value());
    put(out_, 1, ValueType::string, fate < 3 ? fate : 0);

    if (fate == 3) {
      aim(device, slot - kBackFillAgeNs / group_.period_ns - 1);
      time_ns_ += group_.period_ns / 2;
      put_float(out_, 0, analog_value());
    }
    const int64_t delay_slots = kCorrectionDelayNs / group_.period_ns + 1;
    if (slots_since_start < delay_slots) return;
    aim(device, slot - delay_slots);
    if (dice_ % kRareOneIn != 0) return;
    put_float(out_, 0, analog_value());
    if (replaced_ != nullptr) put_float(*replaced_, 0, stuck);
  }

  void write_meter() {
    const uint64_t step_wh = 50 + device_ % 900;
    const double load = swing(device_, slot_);
    put(out_, 0, ValueType::unsigned_integer, slot_ * step_wh + roll() % step_wh);
    put(out_, 1, ValueType::integer, static_cast<int64_t>(4000 * load + 40 * noise(roll())));
    put_float(out_, 2, decimal(900 + 500 * load + 4 * noise(roll()), 100));
  }

  void put_float(Rows& rows, uint32_t field, double value) const {
    put(rows, field, ValueType::float64, std::bit_cast<uint64_t>(value));
  }

  void put(Rows& rows, uint32_t field, ValueType type, uint64_t bits) const {
    rows.series.push_back(series_ + field);
    rows.time_ns.push_back(time_ns_);
    rows.type.push_back(type);
    rows.bits.push_back(bits);
  }

  const LoadShape& shape_;
  const Group& group_;
  Rows& out_;
  Rows* replaced_;
  const int64_t first_turn_ = turn_at(shape_.start_ns);

  // The report being made.
  SeriesId series_ = 0;
  uint64_t device_ = 0;
  int64_t slot_ = 0;
  int64_t time_ns_ = 0;
  uint64_t dice_ = 0;
};

void complete(Rows& rows) {
  rows.position.resize(rows.size());
  if (rows.texts.empty()) rows.texts.assign(kTexts.begin(), kTexts.end());
}

template <class Number>
void append_number(std::string& out, Number number) {
  std::array<char, 32> digits;
  out.append(digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr);
}

void append_value(std::string& out, ValueType type, uint64_t bits) {
  switch (type) {
    case ValueType::float64:
      append_number(out, std::bit_cast<double>(bits));
      break;
    case ValueType::integer:
      append_number(out, static_cast<int64_t>(bits));
      out += 'i';
      break;
    case ValueType::unsigned_integer:
      append_number(out, bits);
      out += 'u';
      break;
    case ValueType::boolean:
      out += bits != 0 ? "true" : "false";
      break;
    case ValueType::string:
      out.append("\"").append(kTexts.at(bits)).append("\"");
      break;
  }
}

}  // namespace

Generator::Generator(const LoadShape& shape) : shape_(shape) {
  WEIR_CHECK(shape.rate > 0 && shape.start_ns >= 0);
  const auto series =
      std::max(shape.series > 0 ? shape.series : static_cast<uint32_t>(shape.rate * 4 / 15), 1U);
  constexpr double kPhasorRate = 8 * 1e9 / kPhasorPeriodNs;
  const uint32_t phasors =
      std::min(static_cast<uint32_t>(0.8 * shape.rate / kPhasorRate + 1e-6), series / 16);

  const uint32_t slow = series - 8 * phasors;
  const uint32_t analogs = slow / 5;
  const uint32_t meters = slow / 12;
  const uint32_t breakers = slow / 4;
  const uint32_t messages = slow / 20;
  const uint32_t noisy = slow - 2 * analogs - 3 * meters - breakers - messages;
  const double quiet = shape.incompressible ? 0 : (breakers + messages) * (1 - 1.0 / kChangeOneIn);
  auto period_ns = static_cast<int64_t>(
      std::clamp(1e9 * (slow - quiet) / (shape.rate - kPhasorRate * phasors), 1e3, 1e15));
  if (period_ns >= 128 * kMillisecond) period_ns -= period_ns % kMillisecond;

  add_group(Kind::phasor, phasors, kPhasorPeriodNs);
  add_group(Kind::analog, analogs, period_ns);
  add_group(Kind::meter, meters, period_ns);
  add_group(Kind::noisy, noisy, period_ns);
  add_group(Kind::breaker, breakers, period_ns);
  add_group(Kind::message, messages, period_ns);
}

void Generator::add_group(Kind kind, uint32_t devices, int64_t period_ns) {
  if (devices == 0) return;
  const DeviceType& type = type_of(kind);
  groups_.push_back({.kind = kind,
                     .devices = devices,
                     .fields = static_cast<uint32_t>(type.fields.size()),
                     .first_series = static_cast<SeriesId>(series_.size()),
                     .period_ns = period_ns});
  for (uint32_t device = 0; device < devices; ++device) {
    const std::string key =
        fmt::format("{},bay=b{:02},device=d{:05}", type.measurement, device % 24, device);
    line_of_.resize(series_.size() + type.fields.size(), series_.size());
    for (const std::string_view field : type.fields) {
      series_.push_back({.key = key, .field = std::string(field)});
    }
  }
}

std::span<const std::string_view> Generator::texts() { return kTexts; }

void Generator::rows(int64_t from_ns, int64_t to_ns, Rows& out, Rows* replaced,
                     Collector collector) const {
  for (const Group& group : groups_) {
    GroupWriter(shape_, group, out, replaced).write(from_ns, to_ns, collector);
  }
  complete(out);
  if (replaced != nullptr) complete(*replaced);
}

void Generator::format(const Rows& rows, std::string& out) const {
  const auto continues_line = [&](size_t row) {
    return row > 0 && row < rows.size() && rows.time_ns[row] == rows.time_ns[row - 1] &&
           line_of_[rows.series[row]] == line_of_[rows.series[row - 1]];
  };
  for (size_t row = 0; row < rows.size(); ++row) {
    const SeriesName& name = series_[rows.series[row]];
    if (!continues_line(row)) out.append(name.key) += ' ';
    out.append(name.field) += '=';
    append_value(out, rows.type[row], rows.bits[row]);
    if (continues_line(row + 1)) {
      out += ',';
    } else {
      out += ' ';
      append_number(out, rows.time_ns[row]);
      out += '\n';
    }
  }
}

std::string Generator::lines(int64_t from_ns, int64_t to_ns) const {
  Rows made;
  rows(from_ns, to_ns, made);
  std::string text;
  format(made, text);
  return text;
}

}  // namespace weir
