#include "store/disk/ledger.h"

#include "base/hash.h"
#include "base/wire.h"

namespace weir::storage {
namespace {

constexpr std::string_view kLedgerMagic = "WLDG";
constexpr std::string_view kBreaksMagic = "WBRK";
constexpr uint32_t kVersion = 1;

template <class T>
std::string frame(std::string_view magic, const T& value) {
  std::string bytes(magic);
  ByteWriter out(bytes);
  out.fixed(kVersion);
  wire::write(out, value);
  out.fixed(checksum(bytes));
  return bytes;
}

template <class T>
Result<T> unframe(std::string_view magic, std::string_view bytes) {
  ByteReader whole(bytes);
  const std::string_view covered = whole.raw(bytes.size() - sizeof(uint64_t));
  if (whole.fixed<uint64_t>() != checksum(covered)) return corrupt("wrong checksum");
  ByteReader in(covered);
  if (in.raw(magic.size()) != magic) return corrupt("not a {} file", magic);
  const auto version = in.fixed<uint32_t>();
  if (version != kVersion) return too_new("{} format version {}", magic, version);
  return wire::decode<T>(in.rest());
}

}  // namespace

std::string encode_ledger(const Ledger& ledger) { return frame(kLedgerMagic, ledger); }

Result<Ledger> decode_ledger(std::string_view bytes) {
  WEIR_ASSIGN(Ledger ledger, unframe<Ledger>(kLedgerMagic, bytes));
  for (const NamedSeries& named : ledger.names) {
    if (named.id >= ledger.floor.series) return corrupt("series {} is not registered", named.id);
  }
  return ledger;
}

std::string encode_breaks(const std::vector<LineageBreak>& breaks) {
  return frame(kBreaksMagic, breaks);
}

Result<std::vector<LineageBreak>> decode_breaks(std::string_view bytes) {
  return unframe<std::vector<LineageBreak>>(kBreaksMagic, bytes);
}

}  // namespace weir::storage
