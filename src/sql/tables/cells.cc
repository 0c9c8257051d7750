#include "sql/tables/cells.h"

#include "base/all_equal.h"
#include "span/rows.h"

namespace weir {
namespace {

using namespace duckdb;

struct CellRange {
  const ValueType* type;
  const uint64_t* bits;
  size_t count;

  bool has_one_type() const { return all_equal<ValueType>({type, count}); }

  // DuckDB compares and hashes a constant text once, and not for each row.
  CellRange or_constant(bool all_alike, Vector& out) const {
    if (all_alike) out.SetVectorType(VectorType::CONSTANT_VECTOR);
    return {type, bits, all_alike ? 1 : count};
  }

  // Most ranges are of one type, so the common case is a loop without branches.
  template <class T, class Shows, class Convert>
  void show(Vector& out, Shows shows, Convert convert) const {
    T* values = FlatVector::GetData<T>(out);
    if (!has_one_type()) {
      for (size_t row = 0; row < count; ++row) {
        if (shows(type[row])) {
          values[row] = convert(type[row], bits[row]);
        } else {
          FlatVector::SetNull(out, row, true);
        }
      }
    } else if (const ValueType only = type[0]; shows(only)) {
      for (size_t row = 0; row < count; ++row) values[row] = convert(only, bits[row]);
    } else {
      out.SetVectorType(VectorType::CONSTANT_VECTOR);
      ConstantVector::SetNull(out, true);
    }
  }
};

void show_texts(const Page& page, const CellRange& cells, Vector& out) {
  std::optional<uint64_t> last;
  string_t copy;
  const bool alike = cells.has_one_type() && all_equal<uint64_t>({cells.bits, cells.count});
  cells.or_constant(alike, out)
      .show<string_t>(
          out, [](ValueType type) { return type == ValueType::string; },
          [&](ValueType, uint64_t index) {
            if (std::exchange(last, index) != index) {
              copy = StringVector::AddStringOrBlob(out, page.texts[index]);
            }
            return copy;
          });
}

void show_times(const int64_t* time_ns, size_t count, Shape shape, Vector& out) {
  auto* values = FlatVector::GetData<int64_t>(out);
  if (shape == Shape::timestamp) {
    std::transform(time_ns, time_ns + count, values, floor_micros);
  } else {
    std::copy_n(time_ns, count, values);
  }
}

}  // namespace

void show_cells(const Page& page, size_t begin, size_t count, const ScanColumn& column,
                Vector& out) {
  if (column.cell == ScanColumn::kRowTime) {
    return show_times(&page.time_ns[begin], count, column.shape, out);
  }
  const CellColumn& source = page.cells[column.cell];
  const CellRange cells{&source.type[begin], &source.bits[begin], count};
  const auto present = [](ValueType type) { return type != kNullType; };
  const auto number = [](ValueType type) { return type < ValueType::string; };
  const auto whole = [&](ValueType type) { return number(type) && type != ValueType::float64; };
  switch (column.shape) {
    case Shape::timestamp:
      return cells.show<int64_t>(out, whole,
                                 [](ValueType, int64_t ns) { return floor_micros(ns); });
    case Shape::interval:
      return cells.show<interval_t>(
          out, whole, [](ValueType, int64_t ns) { return Interval::FromMicro(ns / 1000); });
    case Shape::bigint:
      return cells.show<int64_t>(out, whole, [](ValueType, int64_t value) { return value; });
    case Shape::reach:
      for (size_t row = 0; row < count; ++row) {
        FlatVector::GetData<int64_t>(out)[row] =
            static_cast<int64_t>(page.time_ns[begin + row] + cells.bits[row]);
        if (present(cells.type[row]) || cells.bits[row] == 0) FlatVector::SetNull(out, row, true);
      }
      return;
    case Shape::hugeint:
      return cells.show<hugeint_t>(out, whole, [](ValueType type, uint64_t bits) {
        return hugeint_t(type == ValueType::integer ? static_cast<int64_t>(bits) >> 63 : 0, bits);
      });
    case Shape::wide:
    case Shape::millionths:
      cells.show<hugeint_t>(out, whole,
                            [](ValueType, uint64_t bits) { return hugeint_t(0, bits); });
      for (size_t row = 0; row < count; ++row) {
        const uint64_t upper = page.cells[column.cell + 1].bits[begin + row];
        FlatVector::GetData<hugeint_t>(out)[row].upper = static_cast<int64_t>(upper);
      }
      return;
    case Shape::real:
      return cells.show<double>(
          out, number, [](ValueType type, uint64_t bits) { return value_as_double(type, bits); });
    case Shape::boolean:
      return cells.show<bool>(out, whole, [](ValueType, uint64_t bits) { return bits != 0; });
    case Shape::type_name:
      return cells.or_constant(cells.has_one_type(), out)
          .show<string_t>(out, present, [](ValueType type, uint64_t) {
            static const std::vector<string_t> kNames(kTypeNames.begin(), kTypeNames.end());
            return kNames[static_cast<size_t>(type)];
          });
    default:
      return show_texts(page, cells, out);
  }
}

}  // namespace weir
