#include "query/page.h"

#include <algorithm>
#include <cstring>

#include "base/wire.h"

namespace weir {
namespace {

constexpr size_t kPageRows = 8192;
constexpr size_t kPageTextBytes = size_t{1} << 20;
constexpr size_t kPageRowsMax = size_t{1} << 24;

// A column whose values are all the same, as series and types mostly are, is sent as one value.
template <class T>
void write_column(ByteWriter& out, const std::vector<T>& column) {
  const bool same = column.size() > 1 && std::memcmp(column.data(), column.data() + 1,
                                                     (column.size() - 1) * sizeof(T)) == 0;
  out.fixed<uint8_t>(same ? 1 : 0);
  out.raw({reinterpret_cast<const char*>(column.data()), (same ? 1 : column.size()) * sizeof(T)});
}

template <class T>
void read_column(ByteReader& in, size_t rows, std::vector<T>& column) {
  if (in.fixed<uint8_t>() != 0) {
    column.assign(rows, in.fixed<T>());
    return;
  }
  const std::string_view bytes = in.raw(rows * sizeof(T));
  column.resize(bytes.size() / sizeof(T));
  if (!column.empty()) std::memcpy(column.data(), bytes.data(), bytes.size());
}

bool is_sound(const CellColumn& column, size_t text_count) {
  for (size_t row = 0; row < column.type.size(); ++row) {
    const ValueType type = column.type[row];
    if (type < ValueType::string || type == kNullType) continue;
    if (type != ValueType::string || column.bits[row] >= text_count) return false;
  }
  return true;
}

}  // namespace

void Page::clear() {
  series.clear();
  time_ns.clear();
  texts.clear();
  for (CellColumn& column : cells) {
    column.type.clear();
    column.bits.clear();
  }
}

void encode_page(const Page& page, uint32_t wanted, std::string& out) {
  out.clear();
  ByteWriter writer(out);
  writer.varint(page.size());
  write_column(writer, page.series);
  write_column(writer, page.time_ns);
  for (size_t cell = 0; cell < page.cells.size(); ++cell) {
    if ((wanted >> cell & 1) == 0) continue;
    write_column(writer, page.cells[cell].type);
    write_column(writer, page.cells[cell].bits);
  }
  if (wanted != 0) wire::write(writer, page.texts);
}

Status decode_page(std::string_view bytes, uint32_t wanted, Page& page) {
  ByteReader in(bytes);
  const uint64_t rows = in.varint();
  if (rows == 0 || rows > kPageRowsMax) return corrupt("a page of {} rows", rows);
  read_column(in, rows, page.series);
  read_column(in, rows, page.time_ns);
  page.cells.resize(std::bit_width(wanted));
  for (size_t cell = 0; cell < page.cells.size(); ++cell) {
    if ((wanted >> cell & 1) == 0) continue;
    read_column(in, rows, page.cells[cell].type);
    read_column(in, rows, page.cells[cell].bits);
  }
  if (wanted != 0) wire::read(in, page.texts);
  const auto sound = [&](const CellColumn& column) { return is_sound(column, page.texts.size()); };
  if (!in.finished() || !std::ranges::all_of(page.cells, sound)) return corrupt("a malformed page");
  return ok();
}

Status PageBuilder::begin_row(SeriesId series, int64_t time_ns) {
  const bool full = page_.size() >= kPageRows || text_bytes_ >= kPageTextBytes;
  if (full && (page_.series.back() != series || page_.time_ns.back() != time_ns)) WEIR_TRY(flush());
  page_.series.push_back(series);
  page_.time_ns.push_back(time_ns);
  return ok();
}

void PageBuilder::end_row(std::initializer_list<Cell> cells) {
  page_.cells.resize(cells.size());
  CellColumn* column = page_.cells.data();
  for (const Cell& cell : cells) {
    column->type.push_back(cell.type);
    column->bits.push_back(cell.bits);
    ++column;
  }
}

Status PageBuilder::add_row(SeriesId series, int64_t time_ns, std::initializer_list<Cell> cells) {
  WEIR_TRY(begin_row(series, time_ns));
  end_row(cells);
  return ok();
}

Cell PageBuilder::text(std::string_view text) {
  if (page_.texts.empty() || page_.texts.back() != text) {
    page_.texts.emplace_back(text);
    text_bytes_ += text.size();
  }
  return {ValueType::string, page_.texts.size() - 1};
}

Cell PageBuilder::value(const Rows& rows, size_t row) {
  if (rows.type[row] == ValueType::string) return text(rows.texts[rows.bits[row]]);
  return {rows.type[row], rows.bits[row]};
}

Status PageBuilder::flush() {
  if (page_.size() == 0) return ok();
  Status sent = sink_.send(page_);
  page_.clear();
  text_bytes_ = 0;
  return sent;
}

}  // namespace weir
