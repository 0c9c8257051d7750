#include "base/tagged.h"

#include <bitset>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace weir::tagged::detail {
namespace {

template <class Take>
Fault for_each_field(std::string_view message, Take take) {
  try {
    for (protozero::pbf_reader in(message.data(), message.size()); in.next();) {
      Field field{.number = in.tag()};
      if (in.wire_type() == protozero::pbf_wire_type::varint) {
        field.kind = Field::Kind::varint;
        field.bits = in.get_uint64();
      } else if (in.wire_type() == protozero::pbf_wire_type::fixed64) {
        field.kind = Field::Kind::fixed64;
        field.bits = in.get_fixed64();
      } else if (in.wire_type() == protozero::pbf_wire_type::length_delimited) {
        const protozero::data_view view = in.get_view();
        field.kind = Field::Kind::bytes;
        field.bytes = {view.data(), view.size()};
      } else {
        in.skip();
      }
      if (const Fault fault = take(field); fault != Fault::none) return fault;
    }
  } catch (const protozero::exception&) {
    return Fault::malformed;
  }
  return Fault::none;
}

}  // namespace

void put_varint(std::string& out, uint32_t number, uint64_t bits) {
  protozero::pbf_writer(out).add_uint64(number, bits);
}

void put_fixed64(std::string& out, uint32_t number, uint64_t bits) {
  protozero::pbf_writer(out).add_fixed64(number, bits);
}

void put_bytes(std::string& out, uint32_t number, std::string_view bytes) {
  protozero::pbf_writer(out).add_bytes(number, bytes.data(), bytes.size());
}

void put_nested(std::string& out, uint32_t number, bool always, Writer write, const void* value) {
  const size_t size_before = out.size();
  {
    // The inner writer puts in the length as it ends, or takes an empty message back.
    protozero::pbf_writer outer(out);
    const protozero::pbf_writer inner(outer, number);
    write(out, value);
  }
  if (always && out.size() == size_before) put_bytes(out, number, "");
}

Fault read_slots(std::string_view message, std::span<const Slot> slots) {
  std::bitset<WEIR_MEMBERS_LIMIT> seen;
  const Fault fault = for_each_field(message, [&](const Field& field) {
    const bool is_vital = field.number > kVitalAfter;
    const size_t place = field.number - (is_vital ? kVitalAfter : 0) - 1;
    if (place >= slots.size() || slots[place].read == nullptr ||
        slots[place].is_vital != is_vital) {
      return is_vital ? Fault::too_new : Fault::none;
    }
    const bool is_first = !seen[place];
    seen[place] = true;
    return slots[place].read(&field, is_first, slots[place].value);
  });
  for (size_t place = 0; place < slots.size(); ++place) {
    const Slot& slot = slots[place];
    if (!seen[place] && slot.read != nullptr) slot.read(nullptr, true, slot.value);
  }
  return fault;
}

Fault read_each(std::string_view message, Reader read, void* value) {
  return for_each_field(message, [&](const Field& field) { return read(&field, true, value); });
}

Status status_of(Fault fault, size_t message_bytes) {
  return fault == Fault::too_new ? too_new("a record needs a later release")
                                 : corrupt("malformed record of {} bytes", message_bytes);
}

}  // namespace weir::tagged::detail
