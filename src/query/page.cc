#include "query/page.h"

#include <algorithm>

#include "base/all_equal.h"
#include "base/wire.h"
#include "query/remote/packing.h"

namespace weir {
namespace {

constexpr size_t kPageRows = 8192;
constexpr size_t kPageTextBytes = size_t{1} << 20;
constexpr size_t kPageRowsMax = size_t{1} << 24;

bool is_sound(const CellColumn& column, size_t text_count) {
  if (column.type.empty() ||
      (column.type[0] < ValueType::string && all_equal<ValueType>(column.type)))
    return true;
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
  const std::vector<uint16_t> chunks = plan_chunks(page.series);
  writer.varint(page.size());
  pack_column(page.series, chunks, writer);
  pack_column(page.time_ns, chunks, writer);
  for (size_t cell = 0; cell < page.cells.size(); ++cell) {
    if ((wanted >> cell & 1) == 0) continue;
    pack_column(page.cells[cell].type, chunks, writer);
    pack_column(page.cells[cell].bits, chunks, writer);
  }
  if (wanted != 0) wire::write(writer, page.texts);
}

Status decode_page(std::string_view bytes, uint32_t wanted, Page& page) {
  ByteReader in(bytes);
  const uint64_t rows = in.varint();
  if (rows == 0 || rows > kPageRowsMax) return corrupt("a page of {} rows", rows);
  unpack_column(in, rows, page.series);
  unpack_column(in, rows, page.time_ns);
  page.cells.resize(std::bit_width(wanted));
  for (size_t cell = 0; cell < page.cells.size(); ++cell) {
    if ((wanted >> cell & 1) == 0) continue;
    unpack_column(in, rows, page.cells[cell].type);
    unpack_column(in, rows, page.cells[cell].bits);
  }
  if (wanted != 0) wire::read(in, page.texts);
  const auto sound = [&](const CellColumn& column) { return is_sound(column, page.texts.size()); };
  if (!in.finished() || !std::ranges::all_of(page.cells, sound)) return corrupt("a malformed page");
  return ok();
}

Status PageBuilder::begin_row(SeriesId series, int64_t time_ns) {
  if (page_.size() >= kPageRows || text_bytes_ >= kPageTextBytes) WEIR_TRY(flush());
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
