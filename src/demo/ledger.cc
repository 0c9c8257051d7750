#include "demo/ledger.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/json/value.hpp>

namespace weir {
namespace {

// What DuckDB's hash() gives for a 64-bit integer or a double's bits. It is a bijection, so one
// wrong bit always shows. DuckDB first folds -0.0 and NaNs, which the generator never makes.
uint64_t sql_hash(uint64_t x) {
  for (int round = 0; round < 2; ++round) x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  return x ^ (x >> 32);
}

// In the order of ValueType.
constexpr std::array<const char*, 5> kTypeNames = {"float", "integer", "unsigned", "boolean",
                                                   "string"};

}  // namespace

void LoadLedger::add(const Rows& rows, const Rows& replaced) {
  toggle(rows, 1);
  toggle(replaced, -1);
}

void LoadLedger::toggle(const Rows& rows, int64_t count_change) {
  for (size_t row = 0; row < rows.size(); ++row) {
    Entry& entry = entries_[rows.series[row]];
    entry.count += count_change;
    entry.checksum ^= sql_hash(static_cast<uint64_t>(rows.time_ns[row]) ^ sql_hash(rows.bits[row]));
    entry.type = rows.type[row];
  }
}

boost::json::array LoadLedger::to_json() const {
  boost::json::array series;
  for (size_t id = 0; id < entries_.size(); ++id) {
    const Entry& entry = entries_[id];
    if (entry.count == 0) continue;
    const SeriesName& name = generator_.series()[id];
    series.push_back(boost::json::array{name.key, name.field,
                                        kTypeNames.at(static_cast<size_t>(entry.type)), entry.count,
                                        entry.checksum});
  }
  return series;
}

std::string LoadLedger::query() {
  return fmt::format(
      "SELECT key, field, type, count(*), bit_xor(hash(xor(time_ns::UBIGINT, CASE type "
      "WHEN 'float' THEN hash(value) "
      "WHEN 'string' THEN hash(list_position(['{}'], text_value)::BIGINT - 1) "
      "ELSE hash(int_value::BIGINT) END))) FROM samples WHERE {{where}} GROUP BY ALL",
      fmt::join(Generator::texts(), "', '"));
}

}  // namespace weir
