#include "load/csv_rows.h"

#include <absl/strings/ascii.h>
#include <csv.h>

#include <algorithm>
#include <vector>

#include "load/stage.h"

namespace weir::load {
namespace {

constexpr size_t kRowBytesMax = 8 << 20;
constexpr size_t kCellsMax = 100'000;

std::string_view trimmed(std::string_view cell) {
  constexpr std::string_view kNoBreakSpace = "\xc2\xa0";
  if (cell.empty() || (absl::ascii_isgraph(cell.front()) && absl::ascii_isgraph(cell.back())))
    return cell;
  while (true) {
    const size_t size = cell.size();
    if (cell.starts_with(' ') || cell.starts_with('\t')) cell.remove_prefix(1);
    if (cell.ends_with(' ') || cell.ends_with('\t')) cell.remove_suffix(1);
    if (cell.starts_with(kNoBreakSpace)) cell.remove_prefix(kNoBreakSpace.size());
    if (cell.ends_with(kNoBreakSpace)) cell.remove_suffix(kNoBreakSpace.size());
    if (cell.size() == size) return cell;
  }
}

// The rows of one piece of the file.
struct RowBatch {
  struct End {
    uint64_t line = 0;
    size_t cell = 0;
    bool is_unended = false;
  };
  std::string bytes;              // the cells, joined
  std::vector<size_t> cell_ends;  // in `bytes`
  std::vector<End> row_ends;

  void add_cell(std::string_view cell) {
    bytes += cell;
    cell_ends.push_back(bytes.size());
  }
  size_t whole_cells() const { return row_ends.empty() ? 0 : row_ends.back().cell; }
  size_t whole_bytes() const { return whole_cells() == 0 ? 0 : cell_ends[whole_cells() - 1]; }
};

Result<bool> visit_batch(const RowBatch& batch, Padding padding,
                         const std::function<Result<bool>(const Row&)>& visit) {
  std::vector<std::string_view> cells;
  std::vector<std::string_view> padded;
  size_t cell = 0;
  size_t begin = 0;
  for (const RowBatch::End& row : batch.row_ends) {
    cells.clear();
    padded.clear();
    for (; cell < row.cell; begin = batch.cell_ends[cell++]) {
      const std::string_view whole(batch.bytes.data() + begin, batch.cell_ends[cell] - begin);
      cells.push_back(trimmed(whole));
      if (padding == Padding::kept) padded.push_back(whole);
    }
    const size_t width = cells.size();
    while (!cells.empty() && cells.back().empty()) cells.pop_back();
    if (cells.empty()) continue;
    WEIR_ASSIGN(const bool wants_more, visit({row.line, cells, width, row.is_unended, padded}));
    if (!wants_more) return false;
  }
  return true;
}

class RowParser {
 public:
  RowParser(char delimiter, Padding padding, Stage<RowBatch>& visitor)
      : delimiter_(delimiter), visitor_(visitor) {
    WEIR_CHECK(csv_init(&parser_, CSV_REPALL_NL) == 0);
    csv_set_delim(&parser_, delimiter);
    if (padding == Padding::kept) csv_set_space_func(&parser_, [](unsigned char) { return 0; });
    csv_set_blk_size(&parser_, 64 << 10);
  }
  RowParser(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  Result<bool> take(std::string_view text) {
    const bool parsed = parse_piece(text);
    ended_a_row_ = !batch_.row_ends.empty();
    // The row that the piece's end has cut goes on in the next batch.
    const std::string cut_bytes = batch_.bytes.substr(batch_.whole_bytes());
    std::vector<size_t> cut_ends(batch_.cell_ends.begin() + batch_.whole_cells(),
                                 batch_.cell_ends.end());
    for (size_t& end : cut_ends) end -= batch_.whole_bytes();
    WEIR_ASSIGN(const bool wants_more, visitor_.hand_over(batch_));
    batch_.bytes = cut_bytes;
    batch_.cell_ends = cut_ends;
    batch_.row_ends.clear();
    if (!parsed || cut_ends.size() > kCellsMax ||
        cut_bytes.size() + csv_get_buffer_size(&parser_) > kRowBytesMax) {
      return invalid("line {} starts a row of more than 8 MiB or {} cells; is a quote left open?",
                     line_, kCellsMax);
    }
    return wants_more;
  }

  // libcsv's own check for an open quote needs its strict mode, which would refuse `5" pipe`. But
  // a newline ends any row unless a quote is open.
  Status finish() {
    is_at_end_ = true;
    WEIR_TRY(take("\n").status());
    return ended_a_row_ ? ok() : invalid("line {} opens a quote that is never closed", line_);
  }

 private:
  // Lines without a quote are only cut at their delimiters, which is several times faster than
  // libcsv. It takes the piece's two ends, and all from the line of the first quote on.
  bool parse_piece(std::string_view text) {
    const size_t first_end = text.find('\n');
    if (first_end == std::string_view::npos) return parse(text);
    if (!parse(text.substr(0, first_end))) return false;
    const size_t rows_before = batch_.row_ends.size();
    if (!parse("\n")) return false;
    text.remove_prefix(first_end + 1);
    const bool in_quotes = batch_.row_ends.size() == rows_before;
    for (size_t plain = in_quotes ? 0 : text.find('"');;) {
      const size_t end = text.substr(0, plain).find('\n');
      if (end == std::string_view::npos || !split_line(text.substr(0, end))) return parse(text);
      text.remove_prefix(end + 1);
      plain -= end + 1;
    }
  }

  bool parse(std::string_view text) {
    return csv_parse(&parser_, text.data(), text.size(), on_cell, on_row_end, this) == text.size();
  }

  // False, with nothing done, if a lone carriage return makes it several rows.
  bool split_line(std::string_view line) {
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.find('\r') != std::string_view::npos) return false;
    for (size_t begin = 0, end = 0; begin < line.size(); begin = end + 1) {
      end = std::min(line.find(delimiter_, begin), line.size());
      batch_.add_cell(line.substr(begin, end - begin));
    }
    if (line.ends_with(delimiter_)) batch_.add_cell("");
    batch_.row_ends.push_back({line_++, batch_.cell_ends.size()});
    return true;
  }

  static void on_cell(void* bytes, size_t size, void* self) {
    static_cast<RowParser*>(self)->batch_.add_cell({static_cast<const char*>(bytes), size});
  }

  static void on_row_end(int terminator, void* self) {
    static_cast<RowParser*>(self)->end_row(terminator);
  }

  void end_row(int terminator) {
    const std::string_view bytes = std::string_view(batch_.bytes).substr(batch_.whole_bytes());
    const bool completes_crlf =
        after_return_ && terminator == '\n' && batch_.whole_cells() == batch_.cell_ends.size();
    batch_.row_ends.push_back({line_, batch_.cell_ends.size(), is_at_end_});
    line_ += count_newlines(bytes) + (completes_crlf ? 0 : 1);
    after_return_ = terminator == '\r';
  }

  char delimiter_;
  Stage<RowBatch>& visitor_;
  csv_parser parser_{};
  RowBatch batch_;
  uint64_t line_ = 1;
  bool after_return_ = false;
  bool ended_a_row_ = false;
  bool is_at_end_ = false;
};

}  // namespace

Status read_rows(const TextFile& file, char delimiter,
                 const std::function<Result<bool>(const Row&)>& visit, Padding padding) {
  Stage<RowBatch> visitor(
      [&](const RowBatch& batch) { return visit_batch(batch, padding, visit); });
  RowParser parser(delimiter, padding, visitor);
  Status parsed = file.read([&](std::string_view text) { return parser.take(text); });
  if (parsed.ok()) parsed = parser.finish();
  // A fault further on does not concern a visitor that has had enough.
  WEIR_ASSIGN(const bool wants_more, visitor.wait());
  return wants_more ? parsed : ok();
}

Padding padding_at(const TextFile& file, char delimiter, uint64_t line) {
  bool is_bare = false;
  const auto look = [&](const Row& row) {
    is_bare = std::ranges::equal(row.cells, row.padded.first(row.cells.size()));
    return row.line < line;
  };
  return read_rows(file, delimiter, look, Padding::kept).ok() && is_bare ? Padding::kept
                                                                         : Padding::dropped;
}

}  // namespace weir::load
