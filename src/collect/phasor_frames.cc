#include "collect/phasor_frames.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <cmath>
#include <numbers>
#include <set>

#include "base/bytes.h"
#include "lines/line_protocol.h"

namespace weir::c37118 {
namespace {

constexpr uint8_t kSync = 0xAA;
constexpr size_t kEmptyFrameBytes = 16;
constexpr size_t kNameBytes = 16;
constexpr uint32_t kLow24 = 0xFF'FFFF;
constexpr uint16_t kChangeFlag = 1 << 10;
// With either bit of the status, a concentrator may have put this in place of integers.
constexpr uint16_t kDataErrorBits = 3 << 14;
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
  take<uint16_t>(in);  // how often the configuration has changed
  return pmu;
}

// Each number is NaN if the frame has none in its place.
class LineWriter {
 public:
  LineWriter(const PmuLayout& pmu, ByteReader& in, std::string& line)
      : pmu_(pmu), in_(in), line_(line), status_(take<uint16_t>(in)) {}

  void write(uint8_t time_quality) {
    line_ += pmu_.key;
    add(" stat=", status_);
    line_ += (status_ & (kDataErrorBits | kOutOfSyncBit)) == 0 ? ",valid=t" : ",valid=f";
    add(",time_quality=", time_quality);
    for (const PmuLayout::Phasor& phasor : pmu_.phasors) add_phasor(phasor);
    if (pmu_.has_float_frequency) {
      add(",freq=", take_float(in_));
      add(",rocof=", take_float(in_));
    } else {
      add(",freq=", (pmu_.nominal_hz * 1000 + take_integer<int16_t>()) / 1000);
      add(",rocof=", take_integer<int16_t>() / 100);
    }
    for (const auto& [name, factor, offset] : pmu_.analogs) {
      const double sent = pmu_.has_float_analogs ? take_float(in_) : take_integer<int16_t>();
      add(name, static_cast<float>(offset == 0 ? sent * factor : sent * factor + offset));
    }
    for (const std::string& word : pmu_.digital_words) add(word, take<uint16_t>(in_));
  }

 private:
  template <class T>
  double take_integer() {
    const auto bits = take<uint16_t>(in_);
    if (bits == kAbsent && (status_ & kDataErrorBits) != 0) return NAN;
    return static_cast<T>(bits);
  }

  void add_phasor(const PmuLayout::Phasor& phasor) {
    const auto take_size = [&]<class Integer>(Integer) {
      return phasor.factor * (pmu_.has_float_phasors
                                  ? take_float(in_)
                                  : take_integer<Integer>() * phasor.scale / 1e5);
    };
    double magnitude = 0;
    double angle = 0;
    if (pmu_.is_polar) {
      magnitude = take_size(uint16_t{});
      angle = pmu_.has_float_phasors ? take_float(in_) : take_integer<int16_t>() / 1e4;
    } else {
      const double real = take_size(int16_t{});
      const double imaginary = take_size(int16_t{});
      if (!std::isfinite(real + imaginary)) return;
      magnitude = std::sqrt(real * real + imaginary * imaginary);
      angle = std::atan2(imaginary, real);
    }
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
  const uint16_t status_;
};

}  // namespace

std::optional<PhasorFrame> take_frame(std::string_view& bytes, uint64_t& skipped_bytes) {
  for (; bytes.size() >= kEmptyFrameBytes; bytes.remove_prefix(1), ++skipped_bytes) {
    ByteReader in(bytes);
    const auto sync = take<uint16_t>(in);
    const size_t size = take<uint16_t>(in);
    const int version = sync & 0xF;
    if (sync >> 8 != kSync || version < 1 || version > 2 || size < kEmptyFrameBytes) continue;
    if (size > bytes.size()) break;
    if (crc_of(bytes.substr(0, size)) != 0) continue;
    PhasorFrame frame{static_cast<FrameType>(sync >> 4 & 7), take<uint16_t>(in), take<uint32_t>(in),
                      take<uint32_t>(in)};
    frame.time_quality = frame.fraction >> 24;
    frame.fraction &= kLow24;
    frame.body = in.raw(size - kEmptyFrameBytes);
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
    if (keys.insert(layout.pmus.back().key).second) continue;
    return invalid("two of its PMUs are both {}", layout.pmus.back().key);
  }
  take<uint16_t>(in);  // the rate
  if (!in.finished() || layout.time_base == 0) return invalid("its configuration is malformed");
  return layout;
}

bool StreamLayout::fits(const PhasorFrame& data) const {
  size_t bytes = 0;
  for (const PmuLayout& pmu : pmus) bytes += pmu.bytes();
  return bytes == data.body.size() && data.fraction < time_base;
}

std::vector<bool> StreamLayout::change_flags(const PhasorFrame& data) const {
  std::vector<bool> flags;
  for (ByteReader in(data.body); const PmuLayout& pmu : pmus) {
    flags.push_back((take<uint16_t>(in) & kChangeFlag) != 0);
    in.raw(pmu.bytes() - sizeof kChangeFlag);
  }
  return flags;
}

void StreamLayout::append_lines(const PhasorFrame& data, std::string& lines) const {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  const std::string ending = fmt::format(
      " {}\n", data.second * kSecondNs + (data.fraction * kSecondNs + time_base / 2) / time_base);
  for (ByteReader in(data.body); const PmuLayout& pmu : pmus) {
    LineWriter(pmu, in, lines).write(data.time_quality);
    lines += ending;
  }
}

}  // namespace weir::c37118
