#include "store/disk/ledger.h"

#include "base/hash.h"
#include "base/tagged.h"
#include "base/wire.h"
#include "compat/store/unhashed_break.h"
#include "span/ahead.h"

namespace weir::storage {
namespace {

constexpr std::string_view kLedgerMagic = "WLDG";
constexpr std::string_view kBreaksMagic = "WBRK";
constexpr uint32_t kLedgerVersion = 3;
constexpr uint32_t kBreaksVersion = 3;

template <class T>
std::string frame(std::string_view magic, uint32_t version, const T& value) {
  std::string bytes(magic);
  ByteWriter out(bytes);
  out.fixed(version);
  tagged::append(bytes, value);
  out.fixed(checksum(bytes));
  return bytes;
}

struct Framed {
  uint32_t version = 0;
  std::string_view body;
};

Result<Framed> unframe(std::string_view magic, uint32_t version_max, std::string_view bytes) {
  ByteReader whole(bytes);
  const std::string_view covered = whole.raw(bytes.size() - sizeof(uint64_t));
  if (whole.fixed<uint64_t>() != checksum(covered)) return corrupt("wrong checksum");
  ByteReader in(covered);
  if (in.raw(magic.size()) != magic) return corrupt("not a {} file", magic);
  const auto version = in.fixed<uint32_t>();
  if (version == 0 || version > version_max) return too_new("{} format version {}", magic, version);
  return Framed{version, in.rest()};
}

Result<Ledger> ledger_in(const Framed& framed) {
  // Version 1 ended before `erased_ahead`.
  if (framed.version == 1) return wire::decode_first<Ledger, 4>(framed.body);
  if (framed.version == 2) return wire::decode<Ledger>(framed.body);
  return tagged::decode<Ledger>(framed.body);
}

}  // namespace

std::string encode_ledger(const Ledger& ledger) {
  return frame(kLedgerMagic, kLedgerVersion, ledger);
}

Result<Ledger> decode_ledger(std::string_view bytes) {
  WEIR_ASSIGN(const Framed framed, unframe(kLedgerMagic, kLedgerVersion, bytes));
  WEIR_ASSIGN(Ledger ledger, ledger_in(framed));
  for (const NamedSeries& named : ledger.names) {
    if (named.id >= ledger.floor.series) return corrupt("series {} is not registered", named.id);
    if (framed.version == 1) add_ahead(ledger.erased_ahead, untimed(named.id));
  }
  return ledger;
}

std::string encode_breaks(const std::vector<LineageBreak>& breaks) {
  return frame(kBreaksMagic, kBreaksVersion, breaks);
}

Result<std::vector<LineageBreak>> decode_breaks(std::string_view bytes) {
  WEIR_ASSIGN(const Framed framed, unframe(kBreaksMagic, kBreaksVersion, bytes));
  if (framed.version == kBreaksVersion)
    return tagged::decode<std::vector<LineageBreak>>(framed.body);
  if (framed.version == 2) return wire::decode<std::vector<LineageBreak>>(framed.body);
  WEIR_ASSIGN(const auto unhashed, wire::decode<std::vector<UnhashedBreak>>(framed.body));
  std::vector<LineageBreak> breaks;
  breaks.reserve(unhashed.size());
  for (const UnhashedBreak& facts : unhashed) breaks.push_back(facts.upgraded());
  return breaks;
}

}  // namespace weir::storage
