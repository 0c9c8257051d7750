#include "load/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <vector>

namespace weir::load {
namespace {

constexpr size_t kRowBytesMax = 8 << 20;
constexpr size_t kCellsMax = 100'000;

std::string_view trimmed(std::string_view cell) {
  constexpr std::string_view kNoBreakSpace = "\xc2\xa0";
  while (true) {
    const size_t size = cell.size();
    if (cell.starts_with(' ') || cell.starts_with('\t')) cell.remove_prefix(1);
    if (cell.ends_with(' ') || cell.ends_with('\t')) cell.remove_suffix(1);
    if (cell.starts_with(kNoBreakSpace)) cell.remove_prefix(kNoBreakSpace.size());
    if (cell.ends_with(kNoBreakSpace)) cell.remove_suffix(kNoBreakSpace.size());
    if (cell.size() == size) return cell;
  }
}

class RowParser {
 public:
  RowParser(char delimiter, const std::function<Result<bool>(const Row&)>& visit) : visit_(visit) {
    WEIR_CHECK(csv_init(&parser_, CSV_REPALL_NL) == 0);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, 64 << 10);
  }
  RowParser(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  Result<bool> take(std::string_view text) {
    const size_t taken = csv_parse(&parser_, text.data(), text.size(), on_cell, on_row_end, this);
    if (wants_more() && (taken != text.size() || ends_.size() > kCellsMax ||
                         bytes_.size() + csv_get_buffer_size(&parser_) > kRowBytesMax)) {
      return invalid("line {} starts a row of more than 8 MiB or {} cells; is a quote left open?",
                     line_, kCellsMax);
    }
    return verdict_;
  }

  // libcsv's own check for an open quote needs its strict mode, which would refuse `5" pipe`. But
  // a newline ends any row unless a quote is open.
  Status finish() {
    if (!wants_more()) return verdict_.status();
    row_ended_ = false;
    WEIR_TRY(take("\n").status());
    return row_ended_ ? ok() : invalid("line {} opens a quote that is never closed", line_);
  }

 private:
  bool wants_more() const { return verdict_.ok() && *verdict_; }

  static void on_cell(void* bytes, size_t size, void* self) {
    auto& parser = *static_cast<RowParser*>(self);
    if (size > 0) parser.bytes_.append(static_cast<const char*>(bytes), size);
    parser.ends_.push_back(parser.bytes_.size());
  }

  static void on_row_end(int terminator, void* self) {
    static_cast<RowParser*>(self)->end_row(terminator);
  }

  void end_row(int terminator) {
    const bool completes_crlf = after_return_ && terminator == '\n' && ends_.empty();
    cells_.clear();
    size_t begin = 0;
    for (const size_t end : ends_) {
      cells_.push_back(trimmed({bytes_.data() + begin, end - begin}));
      begin = end;
    }
    while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
    if (!cells_.empty() && wants_more()) verdict_ = visit_({line_, cells_});
    if (bytes_.find('\n') != std::string::npos) line_ += std::ranges::count(bytes_, '\n');
    line_ += completes_crlf ? 0 : 1;
    after_return_ = terminator == '\r';
    row_ended_ = true;
    bytes_.clear();
    ends_.clear();
  }

  const std::function<Result<bool>(const Row&)>& visit_;
  csv_parser parser_{};
  Result<bool> verdict_ = true;
  std::string bytes_;         // the row's cells, joined
  std::vector<size_t> ends_;  // of each in `bytes_`
  std::vector<std::string_view> cells_;
  uint64_t line_ = 1;
  bool after_return_ = false;
  bool row_ended_ = false;
};

}  // namespace

Status read_rows(const TextFile& file, char delimiter,
                 const std::function<Result<bool>(const Row&)>& visit) {
  RowParser parser(delimiter, visit);
  WEIR_TRY(file.read([&](std::string_view text) { return parser.take(text); }));
  return parser.finish();
}

}  // namespace weir::load
