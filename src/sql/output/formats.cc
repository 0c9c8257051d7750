#include "sql/output/formats.h"

#include <algorithm>
#include <boost/json.hpp>

#include "query/remote/frames.h"
#include "sql/output/spelling.h"

namespace weir {
namespace {

// As JSON arrays or lines of CSV. `append_value` writes the values that were not prepared.
template <bool kJson, class AppendValue>
void append_rows(const Batch& batch, std::vector<Speller>& spellers, TextOut& out,
                 AppendValue append_value) {
  using Prepared = Speller::Prepared;
  std::vector<const Prepared*> columns;
  columns.reserve(spellers.size());
  for (Speller& speller : spellers)
    columns.push_back(speller.prepare(batch, columns.size(), kJson));
  const size_t row_bytes_max = columns.size() * sizeof(Prepared) + 3;
  for (size_t row = 0; row < batch.rows; ++row) {
    char* at = out.room(row_bytes_max);
    if (kJson) at = row == 0 ? std::copy_n("[", 1, at) : std::copy_n(",[", 2, at);
    for (size_t index = 0; const Prepared* cells : columns) {
      if (cells != nullptr && cells[row].size > 0) {
        std::memcpy(at, cells[row].text.data(), sizeof Prepared::text);
        at += cells[row].size;
      } else {
        out.wrote(at);
        append_value(spellers[index], batch.columns[index], row);
        at = out.room(row_bytes_max);
      }
      *at++ = ',';
      ++index;
    }
    at[-1] = kJson ? ']' : '\n';
    out.wrote(at);
  }
}

class JsonFormat final : public ResultFormat {
 public:
  explicit JsonFormat(bool tells_errors) : tells_errors_(tells_errors) {}

  std::string content_type() const override { return "application/json"; }

  void begin(const std::vector<ColumnInfo>& columns, std::string& out) override {
    boost::json::array names;
    for (const ColumnInfo& column : columns) {
      names.emplace_back(column.name);
      spellers_.emplace_back(column, append_json_string);
    }
    out += R"({"columns":)" + serialize(names) + R"(,"rows":[)";
  }

  void add(const Batch& batch, std::string& text) override {
    TextOut out(text);
    if (batch.rows > 0 && std::exchange(has_rows_, true)) out += ',';
    append_rows<true>(batch, spellers_, out,
                      [&](Speller& speller, const Column& column, size_t row) {
                        speller.append_json(column, row, out);
                      });
  }

  void end(const QueryOutcome& outcome, std::string& out) override {
    boost::json::object sources;
    for (const auto& [name, seen] : outcome.sources) {
      sources[name] = {{"position", seen.position.value}, {"state", seen.state}};
    }
    out += R"(],"sources":)" + serialize(sources) + R"(,"notices":)" +
           serialize(boost::json::value_from(outcome.notices)) + "}\n";
  }

  bool fail(const Status& error, std::string& out) override {
    if (tells_errors_)
      out += R"(],"error":)" + serialize(boost::json::value(message_of(error))) + "}\n";
    return tells_errors_;
  }

 private:
  const bool tells_errors_;
  std::vector<Speller> spellers_;
  bool has_rows_ = false;
};

class BatchesFormat final : public ResultFormat {
 public:
  std::string content_type() const override { return "application/vnd.weir.batches.v1"; }

  void begin(const std::vector<ColumnInfo>& columns, std::string& out) override {
    append_frame(out, FrameKind::head, wire::encode(columns));
  }
  void add(const Batch& batch, std::string& out) override {
    body_.clear();
    ByteWriter(body_).varint(batch.rows);
    for (const Column& column : batch.columns) append_column(column, body_);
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
  std::string body_;
};

void append_csv_text(std::string_view text, TextOut& out) {
  const bool formula = !text.empty() && std::string_view("=+-@\t\r").find(text[0]) != text.npos;
  const auto special = [](char c) { return c == '"' || c == ',' || c == '\n' || c == '\r'; };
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
      if (!spellers_.empty()) out += ',';
      append_csv_text(column.name, out);
      spellers_.emplace_back(column, append_csv_text);
    }
    out += '\n';
  }

  void add(const Batch& batch, std::string& text) override {
    TextOut out(text);
    append_rows<false>(batch, spellers_, out,
                       [&](Speller& speller, const Column& column, size_t row) {
                         if (!column.is_null(row)) speller.append_text(column, row, out);
                       });
  }

  void end(const QueryOutcome&, std::string&) override {}

 private:
  std::vector<Speller> spellers_;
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
std::unique_ptr<ResultFormat> batches_format() { return std::make_unique<BatchesFormat>(); }
std::unique_ptr<ResultFormat> csv_format() { return std::make_unique<CsvFormat>(); }
std::unique_ptr<ResultFormat> table_format() { return std::make_unique<TableFormat>(); }

}  // namespace weir
