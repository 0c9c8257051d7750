#include "sql/output/formats.h"

#include <algorithm>
#include <boost/json.hpp>

#include "query/remote/frames.h"
#include "sql/output/spelled_rows.h"

namespace weir {
namespace {

class JsonFormat final : public ResultFormat {
 public:
  explicit JsonFormat(bool tells_errors) : tells_errors_(tells_errors) {}

  std::string content_type() const override { return "application/json"; }

  void begin(const std::vector<ColumnInfo>& columns, std::string& out) override {
    boost::json::array names;
    for (const ColumnInfo& column : columns) names.emplace_back(column.name);
    rows_.emplace(columns, append_json_string, true);
    out += R"({"columns":)" + serialize(names) + R"(,"rows":[)";
  }

  void add(const Batch& batch, std::string& out) override { rows_->add(batch, out); }

  void end(const QueryOutcome& outcome, std::string& out) override {
    rows_->flush(out);
    boost::json::object sources;
    for (const auto& [name, seen] : outcome.sources) {
      sources[name] = {{"position", seen.position.value}, {"state", seen.state}};
    }
    out += R"(],"sources":)" + serialize(sources) + R"(,"notices":)" +
           serialize(boost::json::value_from(outcome.notices)) + "}\n";
  }

  bool fail(const Status& error, std::string& out) override {
    rows_->flush(out);
    if (tells_errors_)
      out += R"(],"error":)" + serialize(boost::json::value(message_of(error))) + "}\n";
    return tells_errors_;
  }

 private:
  const bool tells_errors_;
  std::optional<SpelledRows> rows_;
};

class BatchesFormat final : public ResultFormat {
 public:
  explicit BatchesFormat(bool with_runs) : with_runs_(with_runs) {}

  std::string content_type() const override { return "application/vnd.weir.batches.v1"; }

  void begin(const std::vector<ColumnInfo>& columns, std::string& out) override {
    append_frame(out, FrameKind::head, wire::encode(columns));
  }
  void add(const Batch& batch, std::string& out) override {
    body_.clear();
    with_runs_ ? append_batch(batch, body_) : append_batch_without_runs(batch, body_);
    append_frame(out, FrameKind::data, body_);
  }
  void end(const QueryOutcome& outcome, std::string& out) override {
    append_frame(out, FrameKind::end, wire::encode(outcome));
  }
  bool fail(const Status& error, std::string& out) override {
    append_frame(out, FrameKind::error, encode_error(error));
    return true;
  }

 private:
  const bool with_runs_;
  std::string body_;
};

void append_csv_text(std::string_view text, TextOut& out) {
  // A spreadsheet may pass over spaces and control characters, and may part cells at ; or a tab.
  const auto* first = std::ranges::find_if(text, [](unsigned char c) { return c > ' '; });
  const bool formula = text.starts_with('\t') || text.starts_with('\r') ||
                       (first != text.end() && std::string_view("=+-@").find(*first) != text.npos);
  const auto special = [](unsigned char c) { return c == '"' || c == ',' || c == ';' || c < ' '; };
  if (!formula && !text.empty() && std::ranges::none_of(text, special)) {
    out += text;
    return;
  }
  out += formula ? "\"'" : "\"";
  for (size_t quote = 0; (quote = text.find('"')) != text.npos; text.remove_prefix(quote + 1)) {
    (out += text.substr(0, quote + 1)) += '"';
  }
  (out += text) += '"';
}

class CsvFormat final : public ResultFormat {
 public:
  std::string content_type() const override { return "text/csv; charset=utf-8"; }

  void begin(const std::vector<ColumnInfo>& columns, std::string& text) override {
    TextOut out(text);
    for (const ColumnInfo& column : columns) {
      if (&column != columns.data()) out += ',';
      append_csv_text(column.name, out);
    }
    out += '\n';
    rows_.emplace(columns, append_csv_text, false);
  }

  void add(const Batch& batch, std::string& out) override { rows_->add(batch, out); }
  void end(const QueryOutcome&, std::string& out) override { rows_->flush(out); }

  // The quote is never closed, so that a reader of the file fails as well.
  bool fail(const Status& error, std::string& out) override {
    rows_->flush(out);
    std::string cause = message_of(error);
    std::ranges::replace_if(cause, [](unsigned char c) { return c == '"' || c < ' '; }, ' ');
    out += "\"error: this is not the whole answer: " + cause;
    return false;
  }

 private:
  std::optional<SpelledRows> rows_;
};

// Control characters, ASCII's and Latin-1's, would steer the terminal.
void append_printable(std::string_view text, TextOut& out) {
  for (size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<uint8_t>(text[at]);
    const bool latin = byte == 0xc2 && at + 1 < text.size() && uint8_t(text[at + 1]) < 0xa0;
    if (latin) byte = text[++at];
    if (latin || byte < 0x20 || byte == 0x7f) {
      out += fmt::format("\\x{:02x}", byte);
    } else {
      out += text[at];
    }
  }
}

class TableFormat final : public ResultFormat {
 public:
  void begin(const std::vector<ColumnInfo>& columns, std::string&) override {
    waiting_.emplace_back();
    for (const ColumnInfo& column : columns) {
      spellers_.emplace_back(column, append_printable);
      TextOut name(waiting_.back().emplace_back());
      append_printable(column.name, name);
    }
    widths_.resize(columns.size());
  }

  void add(const Batch& batch, std::string& out) override {
    for (size_t row = 0; row < batch.rows; ++row) {
      Line& line = waiting_.emplace_back();
      for (size_t index = 0; index < spellers_.size(); ++index) {
        TextOut text(line.emplace_back());
        const Column& column = batch.columns[index];
        if (!column.is_null(row)) spellers_[index].append_text(column, row, text);
      }
    }
    row_count_ += batch.rows;
    if (row_count_ >= kRowsMeasured) print_waiting(out);
  }

  void end(const QueryOutcome&, std::string& out) override {
    print_waiting(out);
    out += fmt::format("({} row{})\n", row_count_, row_count_ == 1 ? "" : "s");
  }

 private:
  using Line = std::vector<std::string>;
  static constexpr size_t kRowsMeasured = 2000;

  static size_t width_of(const std::string& text) {
    return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
  }

  void print_waiting(std::string& out) {
    if (!std::exchange(measured_, true)) {
      for (const Line& line : waiting_) {
        for (size_t index = 0; index < line.size(); ++index) {
          widths_[index] = std::max(widths_[index], width_of(line[index]));
        }
      }
      Line rule;
      for (const size_t width : widths_) rule.emplace_back(width, '-');
      waiting_.insert(waiting_.begin() + 1, std::move(rule));
    }
    for (const Line& line : std::exchange(waiting_, {})) print(line, out);
  }

  void print(const Line& line, std::string& out) const {
    for (size_t index = 0; index < line.size(); ++index) {
      const size_t padding = widths_[index] - std::min(widths_[index], width_of(line[index]));
      const bool right = spellers_[index].is_number();
      if (index > 0) out += "  ";
      if (right) out.append(padding, ' ');
      out += line[index];
      if (!right && index + 1 < line.size()) out.append(padding, ' ');
    }
    out += '\n';
  }

  std::vector<Speller> spellers_;
  std::vector<Line> waiting_;
  std::vector<size_t> widths_;
  bool measured_ = false;
  size_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<ResultFormat> data_format(const std::string& name) {
  if (name == "json") return json_format();
  if (name == "csv") return csv_format();
  if (name == "comtrade") return comtrade_format();
  if (name == "arrow") return arrow_format();
  return name == "parquet" ? parquet_format() : nullptr;
}

std::unique_ptr<ResultFormat> json_format() { return std::make_unique<JsonFormat>(false); }
std::unique_ptr<ResultFormat> console_format() { return std::make_unique<JsonFormat>(true); }
std::unique_ptr<ResultFormat> batches_format(bool with_runs) {
  return std::make_unique<BatchesFormat>(with_runs);
}
std::unique_ptr<ResultFormat> csv_format() { return std::make_unique<CsvFormat>(); }
std::unique_ptr<ResultFormat> table_format() { return std::make_unique<TableFormat>(); }

}  // namespace weir
