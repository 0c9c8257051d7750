#include "sql/small/small_batches.h"

#include <cstdlib>
#include <numeric>

#include "span/rows.h"
#include "sql/small/grouping.h"

namespace weir {
namespace {

using Kind = Pick::Kind;
using RowNumbers = std::span<const uint32_t>;

// The rows of the answer, before they are put in order.
class Table {
 public:
  Table(const FoundRows& found, const Page& rows, const SmallStatement& statement)
      : series_(found.series), rows_(rows), statement_(statement) {}

  // Rows that the statement leaves equal stay in order of source, series and time.
  std::vector<uint32_t> order() const {
    std::vector<uint32_t> order(rows_.size());
    std::iota(order.begin(), order.end(), 0);
    const auto is_before = [this](uint32_t one, uint32_t other) {
      for (const auto& [pick, is_descending] : statement_.orders) {
        const std::strong_ordering outcome = pick.kind == Kind::name
                                                 ? *name_at(pick, one) <=> *name_at(pick, other)
                                                 : time_at(pick, one) <=> time_at(pick, other);
        if (std::is_neq(outcome)) return std::is_lt(outcome) != is_descending;
      }
      return false;
    };
    if (!std::ranges::is_sorted(order, is_before)) std::ranges::stable_sort(order, is_before);
    order.resize(std::min(order.size(), statement_.limit.value_or(SIZE_MAX)));
    return order;
  }

  // Appends the statement's pick of that number. False once the answer weighs too much.
  bool append_column(size_t number, RowNumbers rows, std::string& batch) {
    const Pick& pick = statement_.picks[number];
    const int cell = pick.kind == Kind::aggregate ? static_cast<int>(2 * number) : pick.cell;
    nulls_.clear();
    values_.clear();
    heap_.clear();
    run_ends_.clear();
    if (pick.kind == Kind::name || pick.kind == Kind::tag) {
      add_texts(rows, [&](uint32_t row) { return name_at(pick, row); });
    } else if (pick.kind == Kind::time || pick.kind == Kind::bucket) {
      for (const uint32_t row : rows) put(values_, time_at(pick, row));
    } else {
      add_cells(pick.shape, &rows_.cells[cell], rows);
    }
    weir::append_column({nulls_, values_, heap_, run_ends_}, batch);
    weight_ += batch_weight(nulls_.size() + values_.size(), rows.size());
    return weight_ <= kBatchWeightMax;
  }

 private:
  template <class T>
  static void put(std::string& bytes, T value) {
    bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
  }

  std::optional<std::string_view> name_at(const Pick& pick, uint32_t row) const {
    return series_[rows_.series[row]].text_of(pick);
  }

  int64_t time_at(const Pick& pick, uint32_t row) const {
    const int64_t time_ns = rows_.time_ns[row];
    if (pick.kind == Kind::bucket) return statement_.bucket.value().of(time_ns);
    return pick.shape == Shape::timestamp ? floor_micros(time_ns) : time_ns;
  }

  void set_null(size_t index, size_t count) {
    nulls_.resize(count);
    nulls_[index] = 1;
  }

  template <class TextAt>
  void add_texts(RowNumbers rows, TextAt text_at) {
    std::optional<std::string_view> last;
    for (uint32_t index = 0; index < rows.size() && weight_ <= kBatchWeightMax; ++index) {
      const std::optional<std::string_view> text = text_at(rows[index]);
      if (!text) set_null(index, rows.size());
      weight_ += text.value_or("").size();
      if (std::exchange(last, text) == text && index > 0) continue;
      if (index > 0) put(run_ends_, index);
      heap_ += text.value_or("");
      put(values_, static_cast<uint32_t>(heap_.size()));
    }
    put(run_ends_, static_cast<uint32_t>(rows.size()));
    if (run_ends_.size() == rows.size() * sizeof(uint32_t)) run_ends_.clear();
  }

  template <class Shows, class Convert>
  void add_values(const CellColumn& cells, RowNumbers rows, Shows shows, Convert convert) {
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t row = rows[index];
      const bool is_shown = shows(cells.type[row]);
      if (!is_shown) set_null(index, rows.size());
      put(values_, is_shown ? convert(row) : decltype(convert(row)){});
    }
  }

  // A wide one has its upper half in the next of `cells`.
  void add_cells(Shape shape, const CellColumn* cells, RowNumbers rows) {
    const std::vector<ValueType>& type = cells->type;
    const std::vector<uint64_t>& bits = cells->bits;
    const auto number = [](ValueType one) { return one < ValueType::string; };
    const auto whole = [&](ValueType one) { return number(one) && one != ValueType::float64; };
    const auto signed_at = [&](uint32_t row) { return static_cast<int64_t>(bits[row]); };
    switch (shape) {
      case Shape::timestamp:
        return add_values(*cells, rows, whole,
                          [&](uint32_t row) { return floor_micros(signed_at(row)); });
      case Shape::interval:
        return add_values(*cells, rows, whole, [&](uint32_t row) {
          const auto [days, micros] = std::div(signed_at(row) / 1000, int64_t{24h / 1us});
          return SqlInterval{.days = static_cast<int32_t>(days), .micros = micros};
        });
      case Shape::bigint:
        return add_values(*cells, rows, whole, signed_at);
      case Shape::hugeint:
        return add_values(*cells, rows, whole,
                          [&](uint32_t row) { return value_as_integer(type[row], bits[row]); });
      case Shape::wide:
        return add_values(*cells, rows, whole, [&](uint32_t row) {
          return static_cast<unsigned __int128>(cells[1].bits[row]) << 64 | bits[row];
        });
      case Shape::real:
        return add_values(*cells, rows, number,
                          [&](uint32_t row) { return value_as_double(type[row], bits[row]); });
      case Shape::type_name:
        return add_texts(rows, [&](uint32_t row) -> std::optional<std::string_view> {
          if (type[row] == kNullType) return {};
          return kTypeNames[static_cast<size_t>(type[row])];
        });
      default:
        return add_texts(rows, [&](uint32_t row) -> std::optional<std::string_view> {
          if (type[row] != ValueType::string) return {};
          return rows_.texts[bits[row]];
        });
    }
  }

  const std::vector<FoundSeries>& series_;
  const Page& rows_;
  const SmallStatement& statement_;
  size_t weight_ = 0;
  std::string nulls_;  // these four as in Column
  std::string values_;
  std::string heap_;
  std::string run_ends_;
};

}  // namespace

Result<std::vector<std::string>> encode_batches(const FoundRows& found,
                                                const SmallStatement& statement) {
  Page grouped;
  if (statement.groups) {
    WEIR_ASSIGN(grouped, group_rows(found, statement));
  }
  Table table(found, statement.groups ? grouped : found.rows, statement);
  const std::vector<uint32_t> order = table.order();
  std::vector<std::string> batches;
  for (size_t first = 0; first < order.size(); first += kNullRowsMax) {
    const RowNumbers rows =
        std::span(order).subspan(first, std::min(kNullRowsMax, order.size() - first));
    ByteWriter(batches.emplace_back()).varint(rows.size());
    for (size_t pick = 0; pick < statement.picks.size(); ++pick) {
      if (!table.append_column(pick, rows, batches.back())) return too_large("the answer is large");
    }
  }
  return batches;
}

}  // namespace weir
