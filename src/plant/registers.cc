#include "plant/registers.h"

#include "base/hash.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr std::string_view kMagic = "WEIRCKPT";
constexpr uint16_t kVersion = 1;

}  // namespace

bool Registers::set(const std::string& name, const Value& value) {
  Value& held = values[name];
  if (value.position <= held.position) return false;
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

std::string encode_checkpoint(const Checkpoint& checkpoint) {
  const std::string body = wire::encode(checkpoint);
  std::string bytes;
  ByteWriter out(bytes);
  out.raw(kMagic);
  out.fixed(kVersion);
  out.fixed(checksum(body, kVersion));
  out.raw(body);
  return bytes;
}

Result<Checkpoint> decode_checkpoint(std::string_view bytes) {
  ByteReader in(bytes);
  const std::string_view magic = in.raw(kMagic.size());
  const auto version = in.fixed<uint16_t>();
  const auto expected = in.fixed<uint64_t>();
  if (magic != kMagic || expected != checksum(in.rest(), version)) {
    return corrupt("the checkpoint fails its checksum");
  }
  if (version != kVersion) return too_new("the checkpoint is of version {}", version);
  return wire::decode<Checkpoint>(in.rest());
}

}  // namespace weir
