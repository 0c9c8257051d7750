// Turns plain structs into Protocol Buffers messages and back (docs/internals/formats/wire.md).
// Peer messages, control records and the diode's manifest use it, so that they can grow.
//
// A field's number is its place in the struct, counted from 1. So add fields at the end, and leave
// a `wire::Retired` where one goes. A field that the writer did not know reads as zero or empty,
// whatever its initializer says. One that the reader does not know is skipped, unless it is Vital.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>

#include "base/wire.h"

namespace weir::tagged {

// A field that a reader may not ignore. While it is zero or empty it is not written. Otherwise an
// earlier release refuses the whole record as `too_new`, as it does a variant's new alternative.
template <class T>
struct Vital {
  T value{};

  bool operator==(const Vital&) const = default;
};

namespace detail {

using wire::FixedArray;
using wire::kIs;

inline constexpr uint32_t kVitalAfter = 1000;  // is added to a vital field's number

enum class Fault : uint8_t { none, malformed, too_new };

struct Field {
  enum class Kind : uint8_t { varint, fixed64, bytes, other };

  uint32_t number = 0;
  Kind kind = Kind::other;
  uint64_t bits = 0;
  std::string_view bytes;
};

void put_varint(std::string& out, uint32_t number, uint64_t bits);
void put_fixed64(std::string& out, uint32_t number, uint64_t bits);
void put_bytes(std::string& out, uint32_t number, std::string_view bytes);
// `fill` appends the nested fields to `out`. With none, nothing is written unless `always`.
void put_nested(std::string& out, uint32_t number, bool always, absl::FunctionRef<void()> fill);
Fault for_each_field(std::string_view message, absl::FunctionRef<Fault(const Field&)> take);
Status status_of(Fault fault, size_t message_bytes);

template <class T>
concept Number =
    std::is_integral_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> || kIs<T, Ordinal>;
template <class T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, SharedBytes>;
template <class T>
concept List = std::ranges::range<T> && !Text<T> && !FixedArray<T>;
// It is written as any number of fields, so it needs a message of its own to be an element.
template <class T>
concept Countable = List<T> || kIs<T, std::optional>;
template <class T>
concept Record = std::is_class_v<T> && !Number<T> && !Text<T> && !FixedArray<T> && !Countable<T> &&
                 !kIs<T, std::variant>;

template <Number T>
uint64_t bits_of(T value) {
  if constexpr (std::is_enum_v<T>) {
    return bits_of(static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return zigzag(value.count());
  } else if constexpr (kIs<T, Ordinal>) {
    return value.value;
  } else if constexpr (std::is_signed_v<T>) {
    return zigzag(value);
  } else {
    return value;
  }
}

// False if the bits do not fit.
template <Number T>
bool set_bits(T& value, uint64_t bits) {
  if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    set_bits(number, bits);
    value = static_cast<T>(number);
  } else if constexpr (std::is_same_v<T, Duration> || std::is_signed_v<T>) {
    value = static_cast<T>(unzigzag(bits));
  } else if constexpr (kIs<T, Ordinal>) {
    value.value = bits;
  } else {
    value = static_cast<T>(bits);
  }
  return bits_of(value) == bits;
}

template <class T>
auto members_of(T& record) {
  if constexpr (kIs<std::remove_const_t<T>, std::pair>) {
    return std::tie(record.first, record.second);
  } else if constexpr (std::is_empty_v<T>) {
    return std::tuple();
  } else {
    return boost::pfr::structure_tie(record);
  }
}

// Calls `visit(number, member)` for each in turn.
template <class Members, class Visit>
void for_each_member(const Members& members, Visit visit) {
  uint32_t place = 0;
  const auto step = [&]<class Member>(Member& member) {
    ++place;
    if constexpr (kIs<std::remove_const_t<Member>, Vital>) {
      visit(place + kVitalAfter, member.value);
    } else if constexpr (!kIs<std::remove_const_t<Member>, wire::Retired>) {
      visit(place, member);
    }
  };
  std::apply([&](auto&... member) { (step(member), ...); }, members);
}

template <class T>
void write_message(std::string& out, const T& value);

// Exactly one field, or none for a zero unless `always`.
template <class T>
void write_one(std::string& out, uint32_t number, const T& value, bool always) {
  if constexpr (Number<T>) {
    if (const uint64_t bits = bits_of(value); always || bits != 0) put_varint(out, number, bits);
  } else if constexpr (std::is_same_v<T, double>) {
    const auto bits = std::bit_cast<uint64_t>(value);
    if (always || bits != 0) put_fixed64(out, number, bits);
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    write_one(out, number, *value, always);
  } else if constexpr (std::is_same_v<T, std::string>) {
    if (always || !value.empty()) put_bytes(out, number, value);
  } else if constexpr (FixedArray<T>) {
    if (always || value != T{}) put_bytes(out, number, wire::encode(value));
  } else {
    put_nested(out, number, always, [&] { write_message(out, value); });
  }
}

template <class T>
void write_member(std::string& out, uint32_t number, const T& value) {
  if constexpr (kIs<T, std::optional>) {
    if (value) write_one(out, number, *value, true);
  } else if constexpr (!List<T>) {
    write_one(out, number, value, false);
  } else if constexpr (Number<typename T::value_type>) {
    put_nested(out, number, false, [&] {
      for (const typename T::value_type element : value) ByteWriter(out).varint(bits_of(element));
    });
  } else {
    for (const auto& element : value) write_one(out, number, element, true);
  }
}

template <class T>
void write_message(std::string& out, const T& value) {
  if constexpr (kIs<T, std::variant>) {
    std::visit([&](const auto& held) { write_one(out, value.index() + 1, held, true); }, value);
  } else if constexpr (Record<T>) {
    for_each_member(members_of(value), [&](uint32_t number, const auto& member) {
      write_member(out, number, member);
    });
  } else {
    write_member(out, 1, value);
  }
}

template <class T>
Fault read_message(std::string_view bytes, T& value);

template <class T>
void clear(T& value) {
  if constexpr (std::is_same_v<T, SharedBytes>) {
    value = share({});
  } else if constexpr (kIs<T, std::variant>) {
    clear(value.template emplace<0>());
  } else if constexpr (Record<T>) {
    for_each_member(members_of(value), [](uint32_t, auto& member) { clear(member); });
  } else {
    value = T{};
  }
}

template <class T>
Fault read_one(const Field& field, T& value) {
  constexpr auto kKind = Number<T>                   ? Field::Kind::varint
                         : std::is_same_v<T, double> ? Field::Kind::fixed64
                                                     : Field::Kind::bytes;
  if (field.kind != kKind) return Fault::malformed;
  if constexpr (Number<T>) {
    if (!set_bits(value, field.bits)) return Fault::malformed;
  } else if constexpr (std::is_same_v<T, double>) {
    value = std::bit_cast<double>(field.bits);
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    value = share(std::string(field.bytes));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = field.bytes;
  } else if constexpr (FixedArray<T>) {
    ByteReader in(field.bytes);
    wire::read(in, value);
    if (!in.finished()) return Fault::malformed;
  } else {
    return read_message(field.bytes, value);
  }
  return Fault::none;
}

template <class T>
Fault read_member(const Field& field, T& value) {
  if constexpr (kIs<T, std::optional>) {
    return read_one(field, value.emplace(typename T::value_type{}));
  } else if constexpr (!List<T>) {
    return read_one(field, value);
  } else if constexpr (requires { typename T::mapped_type; }) {
    std::pair<typename T::key_type, typename T::mapped_type> entry{};
    const Fault fault = read_one(field, entry);
    value.insert_or_assign(std::move(entry.first), std::move(entry.second));
    return fault;
  } else if constexpr (Number<typename T::value_type>) {
    ByteReader in(field.bytes);
    while (!in.rest().empty()) {
      typename T::value_type element{};
      if (!set_bits(element, in.varint())) in.fail();
      value.insert(value.end(), element);
    }
    return in.ok() && field.kind == Field::Kind::bytes ? Fault::none : Fault::malformed;
  } else {
    typename T::value_type element{};
    const Fault fault = read_one(field, element);
    value.insert(value.end(), std::move(element));
    return fault;
  }
}

template <class Members>
Fault read_members(std::string_view bytes, const Members& members) {
  std::bitset<std::tuple_size_v<Members> + 1> seen;
  const Fault fault = for_each_field(bytes, [&](const Field& field) {
    Fault found = field.number > kVitalAfter ? Fault::too_new : Fault::none;
    for_each_member(members, [&]<class Member>(uint32_t number, Member& member) {
      if (number != field.number) return;
      if constexpr (List<Member>) {
        if (!seen[number % kVitalAfter]) member.clear();
      }
      seen[number % kVitalAfter] = true;
      found = read_member(field, member);
    });
    return found;
  });
  for_each_member(members, [&](uint32_t number, auto& member) {
    if (!seen[number % kVitalAfter]) clear(member);
  });
  return fault;
}

template <size_t Index = 0, class Variant>
Fault read_alternative(const Field& field, Variant& value) {
  if constexpr (Index == std::variant_size_v<Variant>) {
    return Fault::too_new;
  } else if (field.number == Index + 1) {
    return read_one(field, value.template emplace<Index>());
  } else {
    return read_alternative<Index + 1>(field, value);
  }
}

template <class T>
Fault read_message(std::string_view bytes, T& value) {
  if constexpr (kIs<T, std::variant>) {
    if (bytes.empty()) return Fault::malformed;
    return for_each_field(bytes,
                          [&](const Field& field) { return read_alternative(field, value); });
  } else if constexpr (Record<T>) {
    return read_members(bytes, members_of(value));
  } else {
    return read_members(bytes, std::tie(value));
  }
}

}  // namespace detail

// T is of the types that base/wire.h lists. A SharedBytes is never null.
template <class T>
void append(std::string& bytes, const T& value) {
  detail::write_message(bytes, value);
}

template <class T>
std::string encode(const T& value) {
  std::string bytes;
  append(bytes, value);
  return bytes;
}

// A message has no end of its own, so what carries it must vouch for its length.
template <class T>
Result<T> decode(std::string_view bytes) {
  T value{};
  const detail::Fault fault = detail::read_message(bytes, value);
  if (fault != detail::Fault::none) return detail::status_of(fault, bytes.size());
  return value;
}

// A message after its length, so that other bytes can follow it.
template <class T>
std::string encode_head(const T& value) {
  std::string bytes;
  ByteWriter(bytes).sized(encode(value));
  return bytes;
}

template <class T>
void read_head(ByteReader& in, T& value) {
  if (detail::read_message(in.sized(), value) != detail::Fault::none) in.fail();
}

}  // namespace weir::tagged
