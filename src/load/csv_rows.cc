#include "load/csv_rows.h"

#include <absl/strings/ascii.h>
#include <csv.h>
#include <emmintrin.h>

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
  struct Cell {
    uint32_t begin = 0;  // in `bytes`
    uint32_t size = 0;
  };
  std::string bytes;
  std::vector<Cell> cells;
  std::vector<End> row_ends;
  size_t whole_bytes = 0;  // those of the rows that have ended

  void add_cell(size_t begin, size_t end) {
    cells.push_back({static_cast<uint32_t>(begin), static_cast<uint32_t>(end - begin)});
  }
  size_t whole_cells() const { return row_ends.empty() ? 0 : row_ends.back().cell; }
};

// Finds each delimiter, quote and line end of a text, which may be read for 16 bytes past its end.
class Marks {
 public:
  static constexpr size_t kStep = sizeof(__m128i);

  Marks(std::string_view text, size_t first, char delimiter)
      : text_(text), at_(first - kStep), delimiter_(delimiter) {}

  // At least the text's size, if there is no other.
  size_t next() {
    while (bits_ == 0) {
      at_ += kStep;
      if (at_ >= text_.size()) return at_;
      const __m128i some = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&text_[at_]));
      const auto is = [&](char mark) { return _mm_cmpeq_epi8(some, _mm_set1_epi8(mark)); };
      bits_ = _mm_movemask_epi8(is(delimiter_) | is('"') | is('\n') | is('\r'));
    }
    return at_ + std::countr_zero(std::exchange(bits_, bits_ & (bits_ - 1)));
  }

 private:
  std::string_view text_;
  size_t at_;
  char delimiter_;
  unsigned bits_ = 0;
};

Result<bool> visit_batch(const RowBatch& batch, Padding padding,
                         const std::function<Result<bool>(const Row&)>& visit) {
  std::vector<std::string_view> cells;
  std::vector<std::string_view> padded;
  size_t cell = 0;
  for (const RowBatch::End& row : batch.row_ends) {
    cells.clear();
    padded.clear();
    for (; cell < row.cell; ++cell) {
      const std::string_view whole(batch.bytes.data() + batch.cells[cell].begin,
                                   batch.cells[cell].size);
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
    const std::string cut_bytes = batch_.bytes.substr(batch_.whole_bytes);
    std::vector<RowBatch::Cell> cut_cells(batch_.cells.begin() + batch_.whole_cells(),
                                          batch_.cells.end());
    for (RowBatch::Cell& cell : cut_cells) cell.begin -= batch_.whole_bytes;
    WEIR_ASSIGN(const bool wants_more, visitor_.hand_over(batch_));
    batch_.bytes = cut_bytes;
    batch_.cells = cut_cells;
    batch_.row_ends.clear();
    batch_.whole_bytes = 0;
    if (!parsed || cut_cells.size() > kCellsMax ||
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
  // Simple lines are only cut at their delimiters, which is several times faster than libcsv. It
  // takes the piece's two ends, and all from the first other line on.
  bool parse_piece(std::string_view text) {
    const size_t first_end = text.find('\n');
    if (first_end == std::string_view::npos) return parse(text);
    if (!parse(text.substr(0, first_end))) return false;
    const size_t rows_before = batch_.row_ends.size();
    if (!parse("\n")) return false;
    text.remove_prefix(first_end + 1);
    const bool in_quotes = batch_.row_ends.size() == rows_before;
    return parse(text.substr(in_quotes ? 0 : split_simple_lines(text)));
  }

  bool parse(std::string_view text) {
    return csv_parse(&parser_, text.data(), text.size(), on_cell, on_row_end, this) == text.size();
  }

  // A simple line has no lone carriage return, and quotes only around whole cells that have no
  // quote or line end inside. Returns how many bytes it has taken.
  size_t split_simple_lines(std::string_view text) {
    const size_t first = batch_.bytes.size();
    (batch_.bytes += text).append(Marks::kStep, '\0');
    const std::string_view all(batch_.bytes.data(), first + text.size());
    Marks marks(all, first, delimiter_);
    const auto is = [&](size_t at, char mark) { return at < all.size() && all[at] == mark; };
    size_t whole = first;
    for (size_t begin = first, at = 0; (at = marks.next()) < all.size(); begin = at + 1) {
      size_t end = at;
      if (all[at] == '"') {
        if (at != begin++) break;
        while (is(end = marks.next(), delimiter_)) {
        }
        at = marks.next();
        if (!is(end, '"') || at != end + 1) break;
      }
      batch_.add_cell(begin, end);
      if (is(at, delimiter_)) continue;
      if (is(at, '\r') && is(at + 1, '\n')) at = marks.next();
      if (!is(at, '\n')) break;
      batch_.row_ends.push_back({line_++, batch_.cells.size()});
      whole = at + 1;
    }
    batch_.bytes.resize(batch_.whole_bytes = whole);
    batch_.cells.resize(batch_.whole_cells());
    return whole - first;
  }

  static void on_cell(void* bytes, size_t size, void* self) {
    RowBatch& batch = static_cast<RowParser*>(self)->batch_;
    batch.add_cell(batch.bytes.size(), batch.bytes.size() + size);
    batch.bytes += std::string_view(static_cast<const char*>(bytes), size);
  }

  static void on_row_end(int terminator, void* self) {
    static_cast<RowParser*>(self)->end_row(terminator);
  }

  void end_row(int terminator) {
    const std::string_view bytes =
        std::string_view(batch_.bytes)
            .substr(std::exchange(batch_.whole_bytes, batch_.bytes.size()));
    const bool completes_crlf =
        after_return_ && terminator == '\n' && batch_.whole_cells() == batch_.cells.size();
    batch_.row_ends.push_back({line_, batch_.cells.size(), is_at_end_});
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
