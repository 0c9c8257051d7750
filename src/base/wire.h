// Packs plain structs into bytes and back, field by field (docs/internals/formats/wire.md). This is
// for layouts that never change, and for what releases stored before base/tagged.h.
//
// A struct that has grown since a release packed it says how many fields it had then, as
// `static constexpr size_t kPackedFields`. It can still be read packed, but not written.
//
// Supported: integers, enums, bool, double, Duration, std::string, SharedBytes (never null),
// optional, variant, pair, array, vector, map, set, and structs of these with no base class.
// An enum read from bytes may hold any value of its underlying type.
#pragma once

#include <array>
#include <optional>
#include <ranges>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/members.h"
#include "base/ordinal.h"
#include "base/status.h"
#include "base/time.h"

namespace weir::wire {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Container = requires(T& container) { container.begin(); };
template <class T>
concept FixedArray = Container<T> && requires { std::tuple_size<T>::value; };

// Keeps the place of a field of type T that is no longer used.
template <class T>
struct Retired {
  using Former = T;

  auto operator<=>(const Retired&) const = default;
};

template <class T>
concept Grown = requires { T::kPackedFields; };

template <class T>
void write(ByteWriter& out, const T& value) {
  static_assert(!Grown<T> && !kIs<T, Retired>, "its layout has changed, so use base/tagged.h");
  if constexpr (std::is_enum_v<T>) {
    write(out, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_floating_point_v<T> || (std::is_integral_v<T> && sizeof(T) == 1)) {
    out.fixed(value);
  } else if constexpr (std::is_unsigned_v<T>) {
    out.varint(value);
  } else if constexpr (std::is_integral_v<T>) {
    out.varint(zigzag(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    write(out, value.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    out.sized(value);
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    out.sized(*value);
  } else if constexpr (kIs<T, std::optional>) {
    write(out, value.has_value());
    if (value) write(out, *value);
  } else if constexpr (kIs<T, std::variant>) {
    out.varint(value.index());
    std::visit([&](const auto& held) { write(out, held); }, value);
  } else if constexpr (Container<T>) {
    if constexpr (!FixedArray<T>) out.varint(value.size());
    for (const auto& element : value) write(out, element);
  } else if constexpr (!std::is_empty_v<T>) {
    with_members(value, [&](const auto&... field) { (write(out, field), ...); });
  }
}

template <class T>
void read(ByteReader& in, T& value);

// The members after the first `Count` may be of any type.
template <size_t Count, class First, class... Rest>
void read_leading(ByteReader& in, First& first, Rest&... rest) {
  read(in, first);
  if constexpr (Count > 1) read_leading<Count - 1>(in, rest...);
}

template <size_t Count, class T>
void read_first(ByteReader& in, T& value) {
  with_members(value, [&](auto&... field) { read_leading<Count>(in, field...); });
}

template <size_t Index = 0, class Variant>
void read_alternative(ByteReader& in, uint64_t index, Variant& value) {
  if constexpr (Index == std::variant_size_v<Variant>) {
    in.fail();
  } else if (index == Index) {
    read(in, value.template emplace<Index>());
  } else {
    read_alternative<Index + 1>(in, index, value);
  }
}

template <class T>
void read_elements(ByteReader& in, T& container) {
  container.clear();
  // Elements take at least a byte each, so a forged count cannot outgrow the input.
  uint64_t count = in.varint();
  if (count > in.rest().size()) in.fail();
  for (; count > 0 && in.ok(); --count) {
    if constexpr (requires { typename T::mapped_type; }) {
      typename T::key_type key{};
      read(in, key);
      read(in, container[key]);
    } else {
      typename T::value_type element{};
      read(in, element);
      container.insert(container.end(), std::move(element));
    }
  }
}

template <class T>
void read(ByteReader& in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    read(in, number);
    value = static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, bool>) {
    value = in.fixed<uint8_t>() != 0;
  } else if constexpr (std::is_floating_point_v<T> || (std::is_integral_v<T> && sizeof(T) == 1)) {
    value = in.fixed<T>();
  } else if constexpr (std::is_unsigned_v<T>) {
    const uint64_t number = in.varint();
    if (!std::in_range<T>(number)) in.fail();
    value = static_cast<T>(number);
  } else if constexpr (std::is_integral_v<T>) {
    const int64_t number = unzigzag(in.varint());
    if (!std::in_range<T>(number)) in.fail();
    value = static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = Duration(unzigzag(in.varint()));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = in.sized();
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    value = share(std::string(in.sized()));
  } else if constexpr (kIs<T, std::optional>) {
    value.reset();
    if (in.fixed<uint8_t>() != 0) read(in, value.emplace());
  } else if constexpr (kIs<T, std::variant>) {
    read_alternative(in, in.varint(), value);
  } else if constexpr (FixedArray<T>) {
    for (auto& element : value) read(in, element);
  } else if constexpr (Container<T>) {
    read_elements(in, value);
  } else if constexpr (kIs<T, Retired>) {
    typename T::Former former{};
    read(in, former);
  } else if constexpr (Grown<T>) {
    read_first<T::kPackedFields>(in, value);
  } else if constexpr (!std::is_empty_v<T>) {
    with_members(value, [&](auto&... field) { (read(in, field), ...); });
  }
}

template <class T>
std::string encode(const T& value) {
  std::string bytes;
  ByteWriter out(bytes);
  write(out, value);
  return bytes;
}

// `bytes` must hold exactly one T.
template <class T>
Result<T> decode(std::string_view bytes) {
  ByteReader in(bytes);
  T value{};
  read(in, value);
  if (!in.finished()) return corrupt("malformed record of {} bytes", bytes.size());
  return value;
}

// The same for a version in which the struct had only its first `Count` fields.
template <class T, size_t Count>
Result<T> decode_first(std::string_view bytes) {
  ByteReader in(bytes);
  T value{};
  read_first<Count>(in, value);
  if (!in.finished()) return corrupt("malformed record of {} bytes", bytes.size());
  return value;
}

}  // namespace weir::wire
