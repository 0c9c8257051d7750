#include "span/rows.h"

#include <fmt/format.h>

#include <optional>

#include "span/order.h"

namespace weir {
namespace {

template <class T>
void append_column(std::vector<T>& to, const std::vector<T>& from, size_t begin, size_t end) {
  if (!from.empty()) to.insert(to.end(), from.data() + begin, from.data() + end);
}

}  // namespace

void append_rows(Rows& to, const Rows& from, size_t begin, size_t end) {
  append_column(to.series, from.series, begin, end);
  append_column(to.time_ns, from.time_ns, begin, end);
  append_column(to.type, from.type, begin, end);
  append_column(to.bits, from.bits, begin, end);
  append_column(to.position, from.position, begin, end);
  if (from.texts.empty()) return;
  std::optional<uint64_t> last_copied;
  for (size_t i = begin; i < end; ++i) {
    if (from.type[i] != ValueType::string) continue;
    if (last_copied != from.bits[i]) to.texts.push_back(from.texts[from.bits[i]]);
    last_copied = from.bits[i];
    to.bits[to.bits.size() - (end - i)] = to.texts.size() - 1;
  }
}

void clear_rows(Rows& rows) {
  rows.series.clear();
  rows.time_ns.clear();
  rows.type.clear();
  rows.bits.clear();
  rows.position.clear();
  rows.texts.clear();
}

void sort_rows(Rows& rows) {
  Rows sorted;
  const codec::Piece all{.rows = &rows, .end = rows.size()};
  codec::RowSorter(!rows.position.empty()).append_sorted({&all, 1}, sorted);
  sorted.texts = std::move(rows.texts);
  rows = std::move(sorted);
}

std::string value_text(const Rows& rows, size_t row) {
  const uint64_t bits = rows.bits[row];
  switch (rows.type[row]) {
    case ValueType::float64:
      return fmt::format("{}", std::bit_cast<double>(bits));
    case ValueType::integer:
      return fmt::format("{}i", static_cast<int64_t>(bits));
    case ValueType::unsigned_integer:
      return fmt::format("{}u", bits);
    case ValueType::boolean:
      return bits != 0 ? "true" : "false";
    default:
      return fmt::format("{:?}", rows.texts[bits]);
  }
}

}  // namespace weir
