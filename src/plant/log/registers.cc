#include "plant/log/registers.h"

#include "base/record_file.h"

namespace weir {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRCKPT", 2};

}  // namespace

bool Registers::set(const std::string& name, const Value& value) {
  Value& held = values[name];
  // Two nodes may each have presumed an address (Replica::presume), and must come to agree.
  const bool wins_tie =
      name.starts_with(kPeerPrefix) && value.position == held.position && value.bytes > held.bytes;
  if (value.position <= held.position && !wins_tie) return false;
  held = value;
  return true;
}

std::vector<std::string> Registers::merge(const Registers& other) {
  through = std::max(through, other.through);
  std::vector<std::string> changed;
  for (const auto& [name, value] : other.values) {
    if (set(name, value)) changed.push_back(name);
  }
  return changed;
}

Position Registers::set_at(const std::string& name) const {
  const auto found = values.find(name);
  return found == values.end() ? Position{} : found->second.position;
}

Registers Registers::addresses() const {
  Registers found;
  for (const auto& [name, value] : values) {
    if (name.starts_with(kPeerPrefix)) found.values[name] = value;
  }
  return found;
}

std::string encode_checkpoint(const Checkpoint& checkpoint) {
  return wrap_record(kFraming, checkpoint);
}

Result<Checkpoint> decode_checkpoint(std::string_view bytes) {
  return unwrap_record<Checkpoint>(kFraming, bytes, "the checkpoint");
}

}  // namespace weir
