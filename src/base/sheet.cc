#include "base/sheet.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <csv.h>
#include <fmt/ranges.h>
#include <iconv.h>

#include <algorithm>

namespace weir::sheet {
namespace {

constexpr size_t kHeadBytesMax = 64 << 10;  // the heading is looked for in these
// A spreadsheet would run a text that begins with one of these, unless an apostrophe comes first.
constexpr std::string_view kFormulaStarts = "=+-@'";

std::string plain_cell(std::string text) {
  absl::StripAsciiWhitespace(&text);
  if (text.size() > 1 && text[0] == '\'' && kFormulaStarts.find(text[1]) != text.npos) {
    text.erase(0, 1);
  }
  return text;
}

}  // namespace

Result<std::string> as_utf8(std::string_view bytes, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return invalid("the encoding '{}' is not known; `iconv -l` lists those that are", encoding);
  }
  const absl::Cleanup close = [&] { iconv_close(converter); };
  std::string text(3 * bytes.size(), '\0');
  char* in = const_cast<char*>(bytes.data());
  char* out = text.data();
  size_t in_left = bytes.size();
  size_t out_left = text.size();
  const bool failed = iconv(converter, &in, &in_left, &out, &out_left) == SIZE_MAX;
  text.resize(text.size() - out_left);
  if (failed || text.find('\0') != text.npos) {
    return invalid(
        "line {} is not {}. Save the file as CSV in UTF-8, or name its encoding, as in --encoding "
        "windows-1252 or --encoding UTF-16",
        std::ranges::count(text.substr(0, text.find('\0')), '\n') + 1, encoding);
  }
  // A space that does not break is meant as a plain one, unless a pattern has it in brackets.
  return absl::StrReplaceAll(
      text,
      {{"\ufeff", ""}, {"[\u00a0]", "[\u00a0]"}, {"\u00a0", " "}, {"\r\n", "\n"}, {"\r", "\n"}});
}

Status for_each_row(std::string_view text, char delimiter,
                    const std::function<Status(const Row&)>& visit) {
  struct Reading {
    const std::function<Status(const Row&)>& visit;
    Row row;
    size_t lines_in_cells = 0;
    bool has_ended_a_row = false;
    Status outcome;
  } reading{visit};
  const auto on_cell = [](void* bytes, size_t size, void* state) {
    Reading& at = *static_cast<Reading*>(state);
    const std::string_view cell(static_cast<const char*>(bytes), size);
    at.lines_in_cells += std::ranges::count(cell, '\n');
    if (at.row.cells.size() <= kCellBytesMax) at.row.cells.push_back(plain_cell(std::string(cell)));
  };
  const auto on_row = [](int /*terminator*/, void* state) {
    Reading& at = *static_cast<Reading*>(state);
    while (!at.row.cells.empty() && at.row.cells.back().empty()) at.row.cells.pop_back();
    if (!at.row.cells.empty() && at.outcome.ok()) at.outcome = at.visit(at.row);
    at.row = {at.row.line + 1 + std::exchange(at.lines_in_cells, 0)};
    at.has_ended_a_row = true;
  };
  csv_parser parser{};
  WEIR_CHECK(csv_init(&parser, CSV_REPALL_NL) == 0);
  const absl::Cleanup free = [&] { csv_free(&parser); };
  csv_set_delim(&parser, delimiter);
  csv_set_blk_size(&parser, 1 << 20);
  csv_parse(&parser, text.data(), text.size(), on_cell, on_row, &reading);
  // A newline ends any row, unless a quote is open.
  reading.has_ended_a_row = false;
  csv_parse(&parser, "\n", 1, on_cell, on_row, &reading);
  WEIR_TRY(reading.outcome);
  if (reading.has_ended_a_row) return ok();
  return invalid("line {} opens a quote that is never closed", reading.row.line);
}

size_t column_named(const std::string& heading, Columns columns) {
  const std::string name = absl::StrReplaceAll(absl::AsciiStrToLower(heading), {{" ", "_"}});
  if (std::ranges::count(kNoteColumns, name) > 0) return columns.size();
  const auto found = std::ranges::find(columns, name);
  return found == columns.end() ? SIZE_MAX : found - columns.begin();
}

Result<std::vector<size_t>> columns_of(const Row& heading, Columns columns, std::string_view kind) {
  std::vector<size_t> found;
  for (const std::string& name : heading.cells) {
    const size_t column = column_named(name, columns);
    if (column == SIZE_MAX && !name.empty()) {
      return invalid(
          "there is no column '{:.60}'. {} has {}. Call any other {} to have it passed over", name,
          kind, fmt::join(columns, ", "), kNoteColumns[0]);
    }
    if (column < columns.size() && std::ranges::count(found, column) > 0) {
      return invalid("the column {} comes twice", name);
    }
    found.push_back(column);
  }
  return found;
}

Result<Heading> find_heading(std::string_view text, Columns columns) {
  Heading best;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    for_each_row(text.substr(0, kHeadBytesMax), delimiter, [&](const Row& row) {
      const size_t known = std::ranges::count_if(row.cells, [&](const std::string& cell) {
        return column_named(cell, columns) != SIZE_MAX;
      });
      if (known > best.known) best = {delimiter, row, known};
      return known > 1 ? absl::CancelledError() : ok();
    }).IgnoreError();
  }
  if (best.known > 0) return best;
  return invalid("no line names the columns, which may be {}", fmt::join(columns, ", "));
}

void append_row(const std::vector<std::string>& cells, std::string& out) {
  for (const std::string& cell : cells) {
    const bool is_formula = !cell.empty() && kFormulaStarts.find(cell[0]) != cell.npos;
    if (is_formula || cell.find_first_of("\",;|\t\n") != cell.npos) {
      out += fmt::format("\"{}{}\"", is_formula ? "'" : "",
                         absl::StrReplaceAll(cell, {{"\"", "\"\""}}));
    } else {
      out += cell;
    }
    out += ',';
  }
  out.back() = '\n';
}

}  // namespace weir::sheet
