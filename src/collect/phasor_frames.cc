#include "collect/phasor_frames.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <chrono>
#include <cmath>
#include <numbers>
#include <set>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/time.h"
#include "lines/line_protocol.h"

namespace weir::c37118 {
namespace {

constexpr uint8_t kSync = 0xAA;
constexpr size_t kEmptyFrameBytes = 16;
constexpr size_t kHeadBytes = 6;  // its type, size and stream
constexpr uint64_t kSecondNs = 1'000'000'000;
constexpr size_t kNameBytes = 16;
constexpr uint32_t kLow24 = 0xFF'FFFF;
constexpr uint16_t kChangeFlag = 1 << 10;
constexpr uint16_t kDataErrorBits = 3 << 14;
constexpr uint16_t kAbsentOrInTest = 2 << 14;
// A concentrator puts this in place of an integer. Only a magnitude or an analog value can really
// have it.
constexpr uint16_t kAbsent = 0x8000;
constexpr uint16_t kOutOfSyncBit = 1 << 13;

template <class T>
T take(ByteReader& in) {
  return boost::endian::big_to_native(in.fixed<T>());
}

uint16_t crc_of(std::string_view bytes) {
  boost::crc_ccitt_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

float take_float(ByteReader& in) { return std::bit_cast<float>(take<uint32_t>(in)); }

struct ConfigurationReader : ByteReader {
  bool is_third = false;
};

// The standard says ASCII, and UTF-8 in CFG-3. Devices also send Latin-1.
std::string take_name(ConfigurationReader& in) {
  std::string_view given = in.raw(in.is_third ? take<uint8_t>(in) : kNameBytes);
  given = given.substr(0, given.find('\0'));
  const bool is_latin = !is_utf8(given);
  std::string name;
  for (const unsigned char byte : given) {
    if (is_latin && byte >= 0x80) name += static_cast<char>(0xC0 | byte >> 6);
    name += absl::ascii_iscntrl(byte)
                ? ' '
                : static_cast<char>(is_latin && byte >= 0x80 ? byte & 0xBF : byte);
  }
  absl::StripAsciiWhitespace(&name);
  return absl::StrReplaceAll(name, {{" ", "\\ "}, {",", "\\,"}, {"=", "\\="}, {"\\", "/"}});
}

void take_channel_names(ConfigurationReader& in, PmuLayout& pmu) {
  std::set<std::string> used{"stat", "valid", "time_quality", "freq", "rocof", "time"};
  const auto field = [&](std::string name, const char* kind, size_t number, const char* ending) {
    if (name.empty()) name = fmt::format("{}{}", kind, number);
    while (!used.insert(name + ending).second) name += fmt::format("_{}", number);
    return fmt::format(",{}{}=", name, ending);
  };
  for (size_t number = 0; PmuLayout::Phasor & phasor : pmu.phasors) {
    const std::string name = take_name(in);
    phasor.magnitude = field(name, "phasor", ++number, "_mag");
    phasor.angle = field(name, "phasor", number, "_ang");
  }
  for (size_t number = 0; PmuLayout::Analog & analog : pmu.analogs)
    analog.name = field(take_name(in), "analog", ++number, "");
  for (size_t number = 0; std::string & word : pmu.digital_words) {
    for (int bit = 0; bit < 16; ++bit) take_name(in);
    word = field("", "digital", ++number, "");
  }
}

void take_scales(ConfigurationReader& in, PmuLayout& pmu) {
  constexpr size_t kPlaceAndFilterBytes = 21;
  if (!in.is_third) {
    for (PmuLayout::Phasor& phasor : pmu.phasors) phasor.scale = take<uint32_t>(in) & kLow24;
    in.raw(4 * (pmu.analogs.size() + pmu.digital_words.size()));
    return;
  }
  for (PmuLayout::Phasor& phasor : pmu.phasors) {
    take<uint32_t>(in);  // what kind of phasor it is
    phasor.factor = take_float(in);
    phasor.angle_offset = take_float(in);
  }
  for (PmuLayout::Analog& analog : pmu.analogs) {
    analog.factor = take_float(in);
    analog.offset = take_float(in);
  }
  in.raw(4 * pmu.digital_words.size() + kPlaceAndFilterBytes);
}

Result<PmuLayout> take_pmu(ConfigurationReader& in) {
  const std::string_view whole = in.rest();
  const std::string station = take_name(in);
  PmuLayout pmu{fmt::format("pmu,id={}", take<uint16_t>(in))};
  if (!station.empty()) pmu.key += ",station=" + station;
  if (in.is_third) in.raw(16);  // its global ID
  const auto format = take<uint16_t>(in);
  pmu.is_polar = (format & 1) != 0;
  pmu.has_float_phasors = (format & 2) != 0;
  pmu.has_float_analogs = (format & 4) != 0;
  pmu.has_float_frequency = (format & 8) != 0;
  const size_t phasors = take<uint16_t>(in);
  const size_t analogs = take<uint16_t>(in);
  const size_t words = take<uint16_t>(in);
  if (!in.ok() ||
      (phasors + analogs + 16 * words) * (in.is_third ? 1 : kNameBytes) > in.rest().size()) {
    return invalid("its configuration is cut short");
  }
  pmu.phasors.resize(phasors);
  pmu.analogs.resize(analogs);
  pmu.digital_words.resize(words);
  take_channel_names(in, pmu);
  take_scales(in, pmu);
  pmu.nominal_hz = (take<uint16_t>(in) & 1) != 0 ? 50 : 60;
  pmu.description = whole.substr(0, whole.size() - in.rest().size());
  pmu.change_count = take<uint16_t>(in);
  return pmu;
}

// These give NaN where the frame has no number.
double take_signed(ByteReader& in) {
  const auto bits = take<uint16_t>(in);
  return bits == kAbsent ? std::nan("") : static_cast<int16_t>(bits);
}

std::pair<double, double> take_magnitude_and_angle(const PmuLayout& pmu,
                                                   const PmuLayout::Phasor& phasor,
                                                   ByteReader& in) {
  const auto scaled = [&](double integer) { return integer * phasor.scale / 1e5; };
  if (pmu.is_polar && pmu.has_float_phasors)
    return {phasor.factor * take_float(in), take_float(in)};
  if (pmu.is_polar) {
    const double magnitude = phasor.factor * scaled(take<uint16_t>(in));
    const double angle = take_signed(in) / 1e4;
    return {std::isnan(angle) ? angle : magnitude, angle};
  }
  const auto take_part = [&] {
    return phasor.factor * (pmu.has_float_phasors ? take_float(in) : scaled(take_signed(in)));
  };
  const double real = take_part();
  const double imaginary = take_part();
  if (!std::isfinite(real + imaginary)) return {NAN, NAN};
  return {std::sqrt(real * real + imaginary * imaginary), std::atan2(imaginary, real)};
}

class LineWriter {
 public:
  LineWriter(const PmuLayout& pmu, ByteReader& in, std::string& line,
             std::vector<Measurement>& measurements)
      : pmu_(pmu), in_(in), line_(line), measurements_(measurements), status_(take<uint16_t>(in)) {}

  void write(uint8_t time_quality) {
    add(" stat=", status_);
    line_ += (status_ & (kDataErrorBits | kOutOfSyncBit)) == 0 ? ",valid=t" : ",valid=f";
    add(",time_quality=", time_quality);
    for (const PmuLayout::Phasor& phasor : pmu_.phasors) add_phasor(phasor);
    if (pmu_.has_float_frequency) {
      measure(",freq=", take_float(in_), 0);
      measure(",rocof=", take_float(in_), 0);
    } else {
      measure(",freq=", (pmu_.nominal_hz * 1000 + take_signed(in_)) / 1000, 1e-3);
      measure(",rocof=", take_signed(in_) / 100, 1e-2);
    }
    for (Measurement& one : measurements_) one.is_of_waveform = true;
    for (const auto& [name, factor, offset] : pmu_.analogs) {
      const double sent = pmu_.has_float_analogs ? take_float(in_) : take_analog();
      measure(name, static_cast<float>(offset == 0 ? sent * factor : sent * factor + offset),
              pmu_.has_float_analogs ? 0 : factor);
    }
    for (const std::string& word : pmu_.digital_words) measure(word, take<uint16_t>(in_), 0);
  }

 private:
  double take_analog() {
    return (status_ & kDataErrorBits) != 0 ? take_signed(in_)
                                           : static_cast<int16_t>(take<uint16_t>(in_));
  }

  void add_phasor(const PmuLayout::Phasor& phasor) {
    auto [magnitude, angle] = take_magnitude_and_angle(pmu_, phasor, in_);
    if (phasor.angle_offset != 0)
      angle = std::remainder(angle - phasor.angle_offset, 2 * std::numbers::pi);
    // Only integers with a decimal scale have more true digits than a float.
    if (pmu_.is_polar && !pmu_.has_float_phasors && phasor.factor == 1 &&
        phasor.angle_offset == 0) {
      add(phasor.magnitude, magnitude);
      add(phasor.angle, angle);
    } else {
      add(phasor.magnitude, static_cast<float>(magnitude));
      add(phasor.angle, static_cast<float>(angle));
    }
    // A rectangular one is rounded in both its parts.
    const double unit =
        phasor.factor * phasor.scale / 1e5 * (pmu_.is_polar ? 1 : std::numbers::sqrt2);
    const double step = pmu_.has_float_phasors ? (pmu_.is_polar ? 0 : magnitude * 1e-6) : unit;
    note(phasor.magnitude, magnitude, step);
    // Without its sign, which rounding may turn at a half turn.
    note(phasor.angle, std::abs(std::remainder(angle, 2 * std::numbers::pi)),
         pmu_.is_polar ? (pmu_.has_float_phasors ? 0 : 1e-4) : step / magnitude);
  }

  template <class T>
  void measure(std::string_view label, T value, double step) {
    add(label, value);
    note(label, value, step);
  }

  void note(std::string_view label, double value, double step) {
    if (!std::isfinite(value + step)) return;
    measurements_.push_back({static_cast<uint32_t>(checksum(label)), static_cast<float>(value),
                             static_cast<float>(std::abs(step))});
  }

  template <class T>
  void add(std::string_view label, T value) {
    if (!std::isfinite(value)) return;
    std::array<char, 32> text;
    char* end = std::to_chars(text.begin(), text.end(), value).ptr;
    if (std::is_integral_v<T>) *end++ = 'i';
    (line_ += label).append(text.data(), end - text.data());
  }

  const PmuLayout& pmu_;
  ByteReader& in_;
  std::string& line_;
  std::vector<Measurement>& measurements_;
  const uint16_t status_;
};

}  // namespace

bool FrameCutter::has_data_frame(std::string_view bytes) const {
  if (data_head_.empty()) return false;
  ByteReader head(data_head_);
  const size_t size = take<uint32_t>(head) & UINT16_MAX;
  for (size_t at = 0; (at = bytes.find(data_head_, at)) != bytes.npos; ++at) {
    if (at + size <= bytes.size() && crc_of(bytes.substr(at, size)) == 0) return true;
  }
  return false;
}

std::optional<PhasorFrame> FrameCutter::cut(std::string_view& bytes, uint64_t& skipped_bytes) {
  for (; bytes.size() >= kEmptyFrameBytes; bytes.remove_prefix(1), ++skipped_bytes) {
    ByteReader in(bytes);
    const auto sync = take<uint16_t>(in);
    const size_t size = take<uint16_t>(in);
    const int version = sync & 0xF;
    if (sync >> 8 != kSync || version < 1 || version > 2 || size < kEmptyFrameBytes) continue;
    // A size that reaches over a sound frame is damaged, and there is no use in waiting for the
    // rest.
    if (size > bytes.size() && !has_data_frame(bytes)) break;
    if (size > bytes.size() || crc_of(bytes.substr(0, size)) != 0) continue;
    PhasorFrame frame{static_cast<FrameType>(sync >> 4 & 7), take<uint16_t>(in), take<uint32_t>(in),
                      take<uint32_t>(in)};
    frame.time_quality = frame.fraction >> 24;
    frame.fraction &= kLow24;
    frame.body = in.raw(size - kEmptyFrameBytes);
    if (frame.type == FrameType::data) data_head_ = bytes.substr(0, kHeadBytes);
    bytes.remove_prefix(size);
    return frame;
  }
  return std::nullopt;
}

std::string encode_frame(const PhasorFrame& frame) {
  std::string bytes;
  const auto put = [&](auto number) {
    ByteWriter(bytes).fixed(boost::endian::native_to_big(number));
  };
  put(static_cast<uint16_t>(kSync << 8 | static_cast<int>(frame.type) << 4 | 1));
  put(static_cast<uint16_t>(kEmptyFrameBytes + frame.body.size()));
  put(frame.stream);
  put(frame.second);
  put(uint32_t{frame.time_quality} << 24 | frame.fraction);
  put(crc_of(bytes += frame.body));
  return bytes;
}

size_t PmuLayout::bytes() const {
  return 2 + phasors.size() * (has_float_phasors ? 8 : 4) + (has_float_frequency ? 8 : 4) +
         analogs.size() * (has_float_analogs ? 4 : 2) + digital_words.size() * 2;
}

Result<StreamLayout> StreamLayout::read(FrameType type, std::string_view body) {
  ConfigurationReader in{ByteReader(body), type == FrameType::configuration_3};
  StreamLayout layout{take<uint32_t>(in) & kLow24};
  std::set<std::string> keys;
  for (auto left = take<uint16_t>(in); left > 0; --left) {
    WEIR_ASSIGN(layout.pmus.emplace_back(), take_pmu(in));
    layout.pmus.back().offset = layout.body_bytes;
    layout.body_bytes += layout.pmus.back().bytes();
    if (keys.insert(layout.pmus.back().key).second) continue;
    return invalid("two of its PMUs are both {}", layout.pmus.back().key);
  }
  const int rate = static_cast<int16_t>(take<uint16_t>(in));  // if negative, seconds for a frame
  layout.period_ns = rate > 0 ? kSecondNs / rate : kSecondNs * -rate;
  if (!in.finished() || layout.time_base == 0) return invalid("its configuration is malformed");
  return layout;
}

bool StreamLayout::fits(const PhasorFrame& data) const {
  return body_bytes == data.body.size() && data.fraction < time_base;
}

std::optional<size_t> StreamLayout::find(const std::string& key) const {
  const auto found = std::ranges::find(pmus, key, &PmuLayout::key);
  return found == pmus.end() ? std::nullopt : std::optional<size_t>(found - pmus.begin());
}

PmuBlock::PmuBlock(const StreamLayout& layout, size_t pmu, const PhasorFrame& frame)
    : layout_(layout),
      pmu_(layout.pmus[pmu]),
      frame_(frame),
      bytes_(std::string_view(frame.body).substr(pmu_.offset, pmu_.bytes())) {}

uint64_t PmuBlock::time_ns() const {
  const uint32_t base = layout_.time_base;
  return frame_.second * kSecondNs + (frame_.fraction * kSecondNs + base / 2) / base;
}

uint64_t PmuBlock::hash() const { return checksum(bytes_.substr(sizeof kChangeFlag)); }

bool PmuBlock::is_in_error() const {
  ByteReader in(bytes_);
  return (take<uint16_t>(in) & kDataErrorBits) != 0;
}

bool PmuBlock::is_flagged() const {
  ByteReader in(bytes_);
  return (take<uint16_t>(in) & kChangeFlag) != 0;
}

// A PMU that is being tested has the same status, but it measures something.
bool PmuBlock::is_filler() const {
  ByteReader in(bytes_);
  return (take<uint16_t>(in) & kDataErrorBits) == kAbsentOrInTest &&
         std::ranges::none_of(pmu_.phasors, [&](const PmuLayout::Phasor& phasor) {
           return take_magnitude_and_angle(pmu_, phasor, in).first > 0;
         });
}

bool PmuBlock::shows_dead_bus() const {
  ByteReader in(bytes_.substr(sizeof kChangeFlag));
  return !pmu_.phasors.empty() &&
         std::ranges::all_of(pmu_.phasors, [&](const PmuLayout::Phasor& phasor) {
           return take_magnitude_and_angle(pmu_, phasor, in).first == 0;
         });
}

// By the standard, a leap second bears the time of the next one, and is still pending. Some devices
// repeat the month's last second instead, and say that the leap has occurred.
bool PmuBlock::is_in_leap_second() const {
  constexpr uint8_t kPending = 1 << 4;
  constexpr uint8_t kOccurred = 1 << 5;
  const bool has_occurred = (frame_.time_quality & kOccurred) != 0;
  const std::chrono::sys_seconds second(std::chrono::seconds(frame_.second) +
                                        (has_occurred ? 1s : 0s));
  const auto day = std::chrono::floor<std::chrono::days>(second);
  if (day != second) return false;
  return has_occurred ? std::chrono::year_month_day(day).day() == std::chrono::day(1)
                      : (frame_.time_quality & kPending) != 0;
}

std::string PmuBlock::fields(std::vector<Measurement>& measurements) const {
  std::string text;
  ByteReader in(bytes_);
  LineWriter(pmu_, in, text, measurements).write(frame_.time_quality);
  fmt::format_to(std::back_inserter(text), " {}\n", time_ns());
  return text;
}

}  // namespace weir::c37118
