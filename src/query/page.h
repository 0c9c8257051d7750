// The rows that a scan sends to a SQL worker.
#pragma once

#include <bit>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "span/model.h"

namespace weir {

// The type of a cell that has no value.
inline constexpr auto kNullType = static_cast<ValueType>(255);

// A value as a sample holds it. A string's bits are an index into its page's texts.
struct Cell {
  ValueType type = kNullType;
  uint64_t bits = 0;

  static Cell of(double value) { return {ValueType::float64, std::bit_cast<uint64_t>(value)}; }
  static Cell of(int64_t value) { return {ValueType::integer, static_cast<uint64_t>(value)}; }
  static Cell of(uint64_t value) { return {ValueType::unsigned_integer, value}; }
  static Cell of(bool value) { return {ValueType::boolean, value ? 1U : 0U}; }
  // It must fit 64 bits, with or without a sign.
  static Cell of(__int128 value) {
    return value < 0 ? of(static_cast<int64_t>(value)) : of(static_cast<uint64_t>(value));
  }
  template <class T>
  static Cell of(const std::optional<T>& value) {
    return value ? of(*value) : Cell{};
  }
  template <class T>
  static Cell when(bool known, T value) {
    return known ? of(value) : Cell{};
  }
};

// Of an integer, an unsigned integer or a boolean.
inline __int128 value_as_integer(ValueType type, uint64_t bits) {
  return type == ValueType::integer ? __int128{static_cast<int64_t>(bits)} : __int128{bits};
}

struct CellColumn {
  std::vector<ValueType> type;
  std::vector<uint64_t> bits;
};

// In order of series, then time. Each kind of scan says what its cells mean.
struct Page {
  std::vector<SeriesId> series;
  std::vector<int64_t> time_ns;
  std::vector<CellColumn> cells;  // a column that nobody wants may be empty
  std::vector<std::string> texts;

  size_t size() const { return series.size(); }
  void clear();
};

// Sends the columns of cells whose bit is set in `wanted`.
void encode_page(const Page& page, uint32_t wanted, std::string& out);
// Checks that the wanted columns are there, and every type and index.
Status decode_page(std::string_view bytes, uint32_t wanted, Page& page);

// Where a scan's pages go.
class PageSink {
 public:
  virtual ~PageSink() = default;

  virtual Status send(const Page& page) = 0;
  // Says that work goes on, though it gives no rows. An error ends the scan.
  virtual Status pulse() = 0;
};

// Gathers rows into pages.
class PageBuilder {
 public:
  explicit PageBuilder(PageSink& sink) : sink_(sink) {}

  // Call before making the row's text cells.
  Status begin_row(SeriesId series, int64_t time_ns);
  void end_row(std::initializer_list<Cell> cells);
  // For a row without texts.
  Status add_row(SeriesId series, int64_t time_ns, std::initializer_list<Cell> cells);

  Cell text(std::string_view text);
  Cell value(const Rows& rows, size_t row);

  Status pulse() { return sink_.pulse(); }
  Status flush();

 private:
  PageSink& sink_;
  Page page_;
  size_t text_bytes_ = 0;
};

}  // namespace weir
