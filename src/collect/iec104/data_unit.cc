#include "collect/iec104/data_unit.h"

#include <algorithm>

#include "base/bytes.h"

namespace weir::iec104 {
namespace {

constexpr uint8_t kLastProcessType = 44;
constexpr uint8_t kFirstPrivateType = 128;
constexpr uint8_t kActivation = 6;
constexpr uint8_t kFirstCauseOfUnknown = 44;
constexpr size_t kShortTagBytes = 3;

enum class Form : uint8_t {
  single,
  twofold,
  step,
  bits,
  packed,
  normalized,
  bare_normalized,
  scaled,
  real,
  counter,
  trip,
  trips
};

struct Type {
  Form form;
  // Its numbers with no time tag, a short one, and a whole one.
  std::array<uint8_t, 3> numbers;
};

constexpr auto kTypes = std::to_array<Type>({{Form::single, {1, 2, 30}},
                                             {Form::twofold, {3, 4, 31}},
                                             {Form::step, {5, 6, 32}},
                                             {Form::bits, {7, 8, 33}},
                                             {Form::normalized, {9, 10, 34}},
                                             {Form::scaled, {11, 12, 35}},
                                             {Form::real, {13, 14, 36}},
                                             {Form::counter, {15, 16, 37}},
                                             {Form::trip, {0, 17, 38}},
                                             {Form::trips, {0, 18, 39}},
                                             {Form::trips, {0, 19, 40}},
                                             {Form::packed, {20, 0, 0}},
                                             {Form::bare_normalized, {21, 0, 0}}});

// The first words are those by which `trend` tells a bad sample.
std::string_view quality_of(uint8_t flags, bool has_overflowed = false) {
  if ((flags & 0x80) != 0) return "invalid";
  if ((flags & 0x40) != 0) return "questionable: not topical";
  if ((flags & 0x10) != 0) return "questionable: blocked";
  if (has_overflowed) return "questionable: overflow";
  return (flags & 0x20) != 0 ? "substituted" : kGoodPoint;
}

void read_element(Form form, ByteReader& in, Object& object) {
  const auto set = [&](PointValue value) {
    const auto flags = in.fixed<uint8_t>();
    object.value = value;
    object.quality = quality_of(flags, (flags & 1) != 0);
  };
  switch (form) {
    case Form::single:
    case Form::twofold:
    case Form::trip: {
      const auto byte = in.fixed<uint8_t>();
      object.value = form == Form::single ? PointValue((byte & 1) != 0) : int64_t{byte & 3};
      object.quality = quality_of(byte);
      break;
    }
    case Form::step:  // seven bits with a sign
      return set(int64_t{static_cast<int8_t>(in.fixed<uint8_t>() << 1) / 2});
    case Form::bits:
      return set(int64_t{in.fixed<uint32_t>()});
    case Form::packed:  // 16 states, and then which of them have changed
      return set(int64_t{in.fixed<uint32_t>() & 0xFFFF});
    case Form::normalized:
      return set(in.fixed<int16_t>() / 32768.0);
    case Form::bare_normalized:
      object.value = in.fixed<int16_t>() / 32768.0;
      object.quality = kGoodPoint;
      return;
    case Form::scaled:
      return set(int64_t{in.fixed<int16_t>()});
    case Form::real:
      return set(in.fixed<float>());
    case Form::counter: {
      object.value = int64_t{in.fixed<int32_t>()};
      const auto flags = in.fixed<uint8_t>();
      object.quality = (flags & 0xC0) == 0x40 ? "questionable: adjusted" : quality_of(flags & 0x80);
      return;
    }
    case Form::trips:
      object.value = int64_t{in.fixed<uint8_t>()};
      object.quality = quality_of(in.fixed<uint8_t>());
      break;
  }
  if (form == Form::trip || form == Form::trips) in.fixed<uint16_t>();  // how long it lasted
}

std::optional<TimeTag> read_tag(ByteReader& in) {
  const auto milliseconds = in.fixed<uint16_t>();
  const auto [minute, hour, day, month, year] = in.fixed<std::array<uint8_t, 5>>();
  const absl::CivilMinute at(2000 + (year & 0x7F), month & 0x0F, day & 0x1F, hour & 0x1F,
                             minute & 0x3F);
  // The type would carry a 31st of April over into May.
  const bool exists = at.minute() == (minute & 0x3F) && at.hour() == (hour & 0x1F) &&
                      at.day() == (day & 0x1F) && at.month() == (month & 0x0F) &&
                      at.year() < 2100 && milliseconds < 61'000;
  if ((minute & 0x80) != 0 || !exists) return std::nullopt;
  return TimeTag{absl::CivilSecond(at) + milliseconds / 1000, milliseconds % 1000,
                 (hour & 0x80) != 0};
}

// It is spontaneous, or follows a remote or a local command.
bool tells_of_change(int cause) { return cause == 3 || cause == 11 || cause == 12; }

uint32_t read_address(ByteReader& in) {
  const uint32_t low = in.fixed<uint16_t>();
  return low | uint32_t{in.fixed<uint8_t>()} << 16;
}

}  // namespace

DataUnit read_unit(std::string_view bytes) {
  ByteReader in(bytes);
  const auto [number, structure, cause, originator] = in.fixed<std::array<uint8_t, 4>>();
  DataUnit unit{number, in.fixed<uint16_t>(),
                (cause & 0x40) != 0 || (cause & 0x3F) >= kFirstCauseOfUnknown,
                tells_of_change(cause & 0x3F)};
  const size_t count = structure & 0x7F;
  if (number > kLastProcessType && number < kFirstPrivateType) return unit;
  const auto type = std::ranges::find_if(
      kTypes, [&](const Type& one) { return std::ranges::count(one.numbers, unit.type) > 0; });
  if (number == 0 || type == kTypes.end()) in.fail();
  for (size_t index = 0; index < count && in.ok(); ++index) {
    const bool follows = index > 0 && (structure & 0x80) != 0;
    Object object{follows ? unit.objects.back().address + 1 : read_address(in)};
    read_element(type->form, in, object);
    if (number == type->numbers[1]) in.raw(kShortTagBytes);
    if (number == type->numbers[2]) object.tag = read_tag(in);
    object.is_counter = type->form == Form::counter;
    object.has_useless_tag = number != type->numbers[0] && !object.tag;
    if ((cause & 0x80) != 0) object.quality = "questionable: test";
    unit.objects.push_back(object);
  }
  if (!in.finished()) {
    unit.objects.clear();
    unit.unread_objects = std::max<size_t>(count, 1);
  }
  return unit;
}

std::string interrogation(uint8_t type, uint16_t station) {
  WEIR_CHECK(type == kInterrogation || type == kCounterInterrogation);
  constexpr uint8_t kWholeStation = 20;
  constexpr uint8_t kReadAllCounters = 5;
  std::string unit;
  ByteWriter out(unit);
  out.fixed(std::array<uint8_t, 4>{type, 1, kActivation, 0});
  out.fixed(station);
  out.fixed(std::array<uint8_t, 3>{});
  out.fixed(type == kInterrogation ? kWholeStation : kReadAllCounters);
  return unit;
}

int64_t time_of(const TimeTag& tag, absl::TimeZone zone, std::optional<int64_t> heard_ns) {
  const absl::Duration fraction = absl::Milliseconds(tag.millisecond);
  if (heard_ns) {
    const absl::TimeZone::TimeInfo times = zone.At(tag.second);
    const absl::Time heard = absl::FromUnixNanos(*heard_ns);
    const bool is_second =
        absl::AbsDuration(times.post - heard) < absl::AbsDuration(times.pre - heard);
    return absl::ToUnixNanos((is_second ? times.post : times.pre) + fraction);
  }
  const absl::Time as_utc = absl::FromCivil(tag.second, absl::UTCTimeZone());
  const auto offset_in = [&](int month) {
    return zone.At(absl::FromCivil(absl::CivilMonth(tag.second.year(), month), zone)).offset;
  };
  const int offset_s = std::min(offset_in(1), offset_in(7)) + (tag.is_summer ? 3600 : 0);
  return absl::ToUnixNanos(as_utc - absl::Seconds(offset_s) + fraction);
}

}  // namespace weir::iec104
