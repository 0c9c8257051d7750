// Turns plain structs into Protocol Buffers messages and back (docs/internals/formats/wire.md).
// Peer messages, control records and the diode's manifest use it, so that they can grow.
//
// A field's number is its place in the struct, counted from 1. So add fields at the end, and leave
// a `wire::Retired` where one goes. A field that the writer did not know reads as zero or empty,
// whatever its initializer says. One that the reader does not know is skipped, unless it is Vital.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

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
// The templates below are compiled in every file that uses a record, so each is kept to a few
// lines, and what they share takes a plain pointer and a function that knows its type.
using Writer = void (*)(std::string& out, const void* value);
// `field` is null for a member that the message lacks.
using Reader = Fault (*)(const Field* field, bool is_first, void* value);

// A member of a record that is being read.
struct Slot {
  void* value = nullptr;
  Reader read = nullptr;  // null if it is retired
  bool is_vital = false;
};

// `write` appends the nested fields to `out`. With none, nothing is written unless `always`.
void put_nested(std::string& out, uint32_t number, bool always, Writer write, const void* value);
Fault read_slots(std::string_view message, std::span<const Slot> slots);
Fault read_each(std::string_view message, Reader read, void* value);
Status status_of(Fault fault, size_t message_bytes);

template <class T>
concept Number =
    std::is_integral_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> || kIs<T, Ordinal>;
template <class T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, SharedBytes>;
template <class T>
concept List = wire::Container<T> && !Text<T> && !FixedArray<T>;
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
void write_message(std::string& out, const void* message);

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
    put_nested(out, number, always, write_message<T>, &value);
  }
}

template <class T>
void write_numbers(std::string& out, const void* list) {
  for (const typename T::value_type element : *static_cast<const T*>(list)) {
    ByteWriter(out).varint(bits_of(element));
  }
}

template <class T>
void write_member(std::string& out, uint32_t number, const T& value) {
  if constexpr (kIs<T, Vital>) {
    write_member(out, number + kVitalAfter, value.value);
  } else if constexpr (kIs<T, wire::Retired>) {
    return;
  } else if constexpr (kIs<T, std::optional>) {
    if (value) write_one(out, number, *value, true);
  } else if constexpr (!List<T>) {
    write_one(out, number, value, false);
  } else if constexpr (Number<typename T::value_type>) {
    if (!value.empty()) put_nested(out, number, false, write_numbers<T>, &value);
  } else {
    for (const auto& element : value) write_one(out, number, element, true);
  }
}

template <class Variant, size_t... Index>
void write_alternative(std::string& out, const Variant& value, std::index_sequence<Index...>) {
  ((value.index() == Index ? write_one(out, Index + 1, std::get<Index>(value), true) : void()),
   ...);
}

template <class T>
void write_message(std::string& out, const void* message) {
  const T& value = *static_cast<const T*>(message);
  if constexpr (kIs<T, std::variant>) {
    write_alternative(out, value, std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (Record<T>) {
    with_members(value, [&](const auto&... member) {
      [[maybe_unused]] uint32_t number = 0;
      (write_member(out, ++number, member), ...);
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
    read_message({}, value);
  } else if constexpr (kIs<T, std::optional>) {
    value.reset();
  } else if constexpr (List<T> || std::is_same_v<T, std::string>) {
    value.clear();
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

template <class T>
Fault read_slot(const Field* field, bool is_first, void* member) {
  T& value = *static_cast<T*>(member);
  if (field == nullptr || (List<T> && is_first)) clear(value);
  return field == nullptr ? Fault::none : read_member(*field, value);
}

template <class T>
Slot slot_of(T& member) {
  if constexpr (kIs<T, Vital>) {
    return {&member.value, read_slot<decltype(member.value)>, true};
  } else if constexpr (kIs<T, wire::Retired>) {
    return {};
  } else {
    return {&member, read_slot<T>};
  }
}

template <class Variant, size_t Index = 0>
Fault read_alternative(const Field* field, bool is_first, void* variant) {
  if constexpr (Index == std::variant_size_v<Variant>) {
    return Fault::too_new;
  } else if (field->number == Index + 1) {
    return read_one(*field, static_cast<Variant*>(variant)->template emplace<Index>());
  } else {
    return read_alternative<Variant, Index + 1>(field, is_first, variant);
  }
}

template <class T>
Fault read_message(std::string_view bytes, T& value) {
  if constexpr (kIs<T, std::variant>) {
    return bytes.empty() ? Fault::malformed : read_each(bytes, read_alternative<T>, &value);
  } else if constexpr (Record<T>) {
    return with_members(value, [&](auto&... member) {
      const Slot slots[] = {slot_of(member)..., {}};  // an array may not be empty
      return read_slots(bytes, slots);
    });
  } else {
    const Slot slots[] = {slot_of(value)};
    return read_slots(bytes, slots);
  }
}

}  // namespace detail

// T is of the types that base/wire.h lists. A SharedBytes is never null.
template <class T>
void append(std::string& bytes, const T& value) {
  detail::write_message<T>(bytes, &value);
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
