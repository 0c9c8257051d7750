#include "pg/binary_values.h"

#include <absl/strings/match.h>

#include <limits>

#include "base/hash.h"
#include "pg/array_text.h"
#include "pg/channel.h"
#include "pg/text_values.h"
#include "pg/types.h"

namespace weir::pg {
namespace {

// A numeric is digits in base 10,000. Its weight is the power of the first.
constexpr uint16_t kNegative = 0x4000;
// Ten bytes can stand for 131,000 digits. No type here has more than a double's, on either side of
// the point.
constexpr int kDigitsMax = 340;
constexpr size_t kListBytesMax = size_t{4} << 20;

void append_numeric(std::string& out, __int128 units, int scale) {
  for (const bool trims = scale >= kNumericScale; trims && scale > 0 && units % 10 == 0; --scale) {
    units /= 10;
  }
  std::string decimal = fmt::to_string(units).substr(units < 0 ? 1 : 0);
  const int fraction_groups = (scale + 3) / 4;
  decimal.append(fraction_groups * 4 - scale, '0');
  decimal.insert(0, (4 - decimal.size() % 4) % 4, '0');
  std::vector<int16_t> groups;
  for (size_t i = 0; i < decimal.size(); i += 4) groups.push_back(std::stoi(decimal.substr(i, 4)));
  const int weight = static_cast<int>(groups.size()) - fraction_groups - 1;
  while (!groups.empty() && groups.back() == 0) groups.pop_back();
  put<int16_t>(out, groups.size());
  put<int16_t>(out, groups.empty() ? 0 : weight);
  put<uint16_t>(out, units < 0 ? kNegative : 0);
  put<int16_t>(out, scale);
  for (const int16_t group : groups) put(out, group);
}

std::string take_numeric(ByteReader& in) {
  const size_t count = take<uint16_t>(in);
  const int weight = take<int16_t>(in);
  const auto sign = take<uint16_t>(in);
  const int scale = take<uint16_t>(in);
  if (sign != 0 && sign != kNegative) in.fail();  // NaN and the infinities
  if (4 * weight > kDigitsMax || scale > kDigitsMax || 2 * count > in.rest().size()) in.fail();
  if (!in.ok()) return "";
  std::vector<uint16_t> groups(count);
  for (uint16_t& group : groups) group = take<uint16_t>(in);
  const auto group_at = [&](int power) {
    const auto index = static_cast<size_t>(weight - power);
    return index < groups.size() ? groups[index] : 0;
  };
  std::string text = fmt::format("{}{}", sign == 0 ? "" : "-", group_at(std::max(weight, 0)));
  for (int power = weight - 1; power >= 0; --power) text += fmt::format("{:04}", group_at(power));
  std::string fraction;
  for (int power = -1; -4 * (power + 1) < scale; --power)
    fraction += fmt::format("{:04}", group_at(power));
  return scale == 0 ? text : text + "." + fraction.substr(0, scale);
}

// Infinities map to each other. Weir's lower one is -max, and PostgreSQL's is min.
template <class Integer>
Integer shift_epoch(Integer value, Integer shift, Integer minus_infinity) {
  constexpr Integer kMax = std::numeric_limits<Integer>::max();
  Integer shifted = 0;
  if (value > -kMax && value < kMax && !__builtin_add_overflow(value, shift, &shifted))
    return shifted;
  return value > 0 ? kMax : minus_infinity;
}

template <class T>
std::string spelled(SqlType type, T value) {
  std::string text;
  const Column column{.values = {reinterpret_cast<const char*>(&value), sizeof value}};
  TextValues({.type = type}, absl::UTCTimeZone()).append(text, column, 0);
  return text;
}

std::string take_as_text(SqlType type, ByteReader& in) {
  switch (type) {
    case SqlType::boolean:
      return spelled(type, in.fixed<uint8_t>());
    case SqlType::int16:
      return spelled(type, take<uint16_t>(in));
    case SqlType::int32:
    case SqlType::float32:
      return spelled(type, take<uint32_t>(in));
    case SqlType::int64:
    case SqlType::float64:
    case SqlType::time:
      return spelled(type, take<uint64_t>(in));
    case SqlType::numeric:
      return take_numeric(in);
    case SqlType::date:
      return spelled(type, shift_epoch(take<int32_t>(in), kEpochDays, -INT32_MAX));
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return spelled(type, shift_epoch(take<int64_t>(in), kEpochMicros, -INT64_MAX));
    case SqlType::interval: {
      const auto micros = take<int64_t>(in);
      const auto days = take<int32_t>(in);
      return fmt::format("{} months {} days {} microseconds", take<int32_t>(in), days, micros);
    }
    default:
      return std::string(in.raw(in.rest().size()));
  }
}

std::string take_list(SqlType element_type, ByteReader& in) {
  const auto dimensions = take<uint32_t>(in);
  in.raw(2 * sizeof(int32_t));  // whether it has nulls, and the elements' type
  if (dimensions > 1) in.fail();
  uint32_t count = dimensions == 1 ? take<uint32_t>(in) : 0;
  if (dimensions == 1) in.raw(sizeof(int32_t));  // the first index
  std::string list = "[";
  for (; count > 0 && in.ok(); --count) {
    if (list.size() > 1) list += ',';
    const auto size = take<int32_t>(in);
    if (size < 0) {
      list += "NULL";
      continue;
    }
    ByteReader element(in.raw(size));
    list += list_element(take_as_text(element_type, element));
    if (!element.finished() || list.size() > kListBytesMax) in.fail();
  }
  return list + ']';
}

}  // namespace

void append_binary(std::string& out, const ColumnInfo& info, const Column& column, size_t row) {
  switch (info.type) {
    case SqlType::boolean:
      return out.push_back(column.at<char>(row));
    case SqlType::int16:
      return put(out, column.at<uint16_t>(row));
    case SqlType::int32:
    case SqlType::float32:
      return put(out, column.at<uint32_t>(row));
    case SqlType::int64:
    case SqlType::float64:
    case SqlType::time:
      return put(out, column.at<uint64_t>(row));
    case SqlType::numeric:
      return append_numeric(out, column.at<__int128>(row), info.scale);
    case SqlType::date:
      return put(out, shift_epoch(column.at<int32_t>(row), -kEpochDays, INT32_MIN));
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return put(out, shift_epoch(column.at<int64_t>(row), -kEpochMicros, INT64_MIN));
    case SqlType::interval: {
      const auto value = column.at<SqlInterval>(row);
      put(out, value.micros);
      put(out, value.days);
      return put(out, value.months);
    }
    default:
      out += column.text(row);
  }
}

Result<Parameter> read_parameter(int32_t oid, bool binary, std::optional<std::string> bytes) {
  const Type* scalar = type_with_oid(oid);
  const Type* element = type_with_array_oid(oid);
  Parameter parameter{std::move(bytes), scalar != nullptr ? scalar->type : SqlType::unknown,
                      element != nullptr ? element->type : SqlType::unknown};
  if (!parameter.text) return parameter;
  std::string& text = *parameter.text;

  if (binary) {
    if (scalar == nullptr && element == nullptr && oid != 0) {
      return refused("send parameters of the type with oid {} as text", oid);
    }
    ByteReader in(text);
    std::string read =
        element != nullptr ? take_list(element->type, in) : take_as_text(parameter.type, in);
    if (!in.finished())
      return refused("a binary parameter is too large or does not fit its type, oid {}", oid);
    text = std::move(read);
  } else if (element != nullptr) {
    WEIR_ASSIGN(const ArrayElements elements, read_array_text(text));
    text = list_text(elements);
  } else if (parameter.type == SqlType::blob && text.starts_with("\\x")) {
    WEIR_ASSIGN(text, from_hex(text.substr(2)));
  } else if (parameter.type == SqlType::blob && absl::StrContains(text, "\\")) {
    return refused("send a bytea in binary, or in the hex format");
  }
  return parameter;
}

}  // namespace weir::pg
