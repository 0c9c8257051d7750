#include "load/second_tables.h"

#include <algorithm>
#include <utility>

#include "load/cell.h"

namespace weir::load {
namespace {

bool is_among(const Row& row, std::span<const SampleRow> others) {
  return std::ranges::any_of(
      others, [&](const SampleRow& other) { return std::ranges::equal(row.cells, other.cells); });
}

// `# Meter A` and `Meter: B` both begin with `meter`.
std::string first_word(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("# "), text.size()));
  return plain_name(text.substr(0, text.find_first_of(" :=")));
}

void doubt_title(uint64_t line, Doubts& doubts) {
  doubts.raise(Doubt::second_table,
               "line {} begins another table under a title of its own. If it is another "
               "sensor's, split the file and load each part with its own --tag; else remove "
               "the title.",
               line);
}

}  // namespace

void SecondTableFinder::observe_data(Doubts& doubts) {
  if (new_caption_line_ > 0) doubt_title(new_caption_line_, doubts);
  new_title_line_ = 0;
  new_caption_line_ = 0;
  follows_header_ = false;
}

bool SecondTableFinder::repeats_head(const Row& row) const {
  return is_among(row, {&layout_.header, 1}) || is_among(row, layout_.units) ||
         is_among(row, layout_.captions);
}

bool SecondTableFinder::names_columns(const Row& row) const {
  const std::string_view time_name = layout_.header.cell(layout_.time_column);
  if (!time_name.empty()) return std::ranges::find(row.cells, time_name) != row.cells.end();
  return row.cell(layout_.time_column).empty() &&
         std::ranges::any_of(layout_.header.cells, [&](const std::string& name) {
           return !name.empty() && std::ranges::find(row.cells, name) != row.cells.end();
         });
}

// The first rows had a line of their own below the header, or this one is worded like a title or
// like `# Meter B`.
bool SecondTableFinder::is_new_caption(const Row& row) const {
  if (row.cells.size() > 1 && !is_comment(row.cells)) return false;
  const auto says_the_same = [&](const SampleRow& title) {
    const auto bare = [](std::string_view text) {
      return text.substr(std::min(text.find_first_not_of("# "), text.size()));
    };
    return row.cells.size() == 1 && title.cells.size() == 1 &&
           bare(title.cells[0]) == bare(row.cells[0]);
  };
  if (std::ranges::any_of(layout_.titles, says_the_same)) return false;
  const std::string word = first_word(row.cells[0]);
  return !layout_.captions.empty() || names_sensors(word) ||
         std::ranges::any_of(layout_.titles, [&](const SampleRow& title) {
           return !word.empty() && first_word(title.cells[0]) == word;
         });
}

void SecondTableFinder::observe_other(const Row& row, Doubts& doubts) {
  if (is_among(row, {&layout_.header, 1})) {
    if (new_title_line_ > 0 && !layout_.titles.empty()) {
      doubt_title(new_title_line_, doubts);
      new_caption_line_ = 0;
    }
    follows_header_ = true;
  } else if (is_rule(row.cells) || repeats_head(row) || is_among(row, layout_.titles)) {
    return;
  } else if (names_columns(row)) {
    doubts.raise(Doubt::second_table,
                 "line {} names other columns than line {}. Split the file there.", row.line,
                 layout_.header.line);
  } else if (!layout_.units.empty() && !is_comment(row.cells) && row.cells.size() > 1 &&
             (follows_header_ ||
              row.cell(layout_.time_column) == layout_.units[0].cell(layout_.time_column)) &&
             std::ranges::none_of(row.cells, [](std::string_view cell) {
               return read_cell(cell).kind == CellKind::number;
             })) {
    doubts.raise(Doubt::second_table,
                 "line {} gives other units than line {}. Split the file there.", row.line,
                 layout_.units[0].line);
  } else {
    new_title_line_ = row.line;
    if (is_new_caption(row)) new_caption_line_ = row.line;
  }
}

}  // namespace weir::load
