// What the user has said about the files to load, on the command line or in a layout file
// (docs/use/loading.md). Empty means not said: the file itself must then leave one reading.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "span/series_key.h"

namespace weir::load {

// What the cells of one series hold. With none of the four, that is not said.
struct SeriesType {
  bool floats = false;
  bool integers = false;  // beside floats: the numbers that are whole
  bool booleans = false;
  bool texts = false;
  // The cells that are no sample. By default NaN, N/A and the like, unless it holds only texts.
  std::optional<std::vector<std::string>> nulls;
  std::vector<long double> null_numbers;  // those of them that are numbers, however spelled
  char decimal_mark = '\0';
  bool was_text = false;  // in the file that was drafted from, which is not the user's word

  bool has_numbers() const { return floats || integers; }
  bool is_said() const { return has_numbers() || booleans || texts; }
  bool is_text() const { return texts && !has_numbers() && !booleans; }
  bool operator==(const SeriesType&) const = default;
};

// A column of a layout file, or with `tags` those of its series that have them.
struct ColumnLayout {
  std::string name;
  std::string role;  // as the file spells it; empty if the column is a field of this type
  SeriesType type;
  std::vector<Tag> tags;  // sorted
};

struct Options {
  std::string format;  // csv, lp
  std::string encoding;
  std::string precision;  // of times that are plain numbers: ns, us, ms, s, m, h, excel

  std::string scratch_folder = "/var/tmp";  // for sorting rows that are out of order

  // The rest is for CSV.
  std::string measurement;        // by default the file's name
  std::vector<std::string> tags;  // NAME=VALUE
  std::string delimiter;
  uint64_t header_line = 0;
  std::string decimal;        // point, comma
  std::string date_order;     // dmy, mdy, ymd
  std::string zone;           // an IANA name or an offset
  std::string repeated_hour;  // first, second, in-order
  std::string stray_text;     // skip, keep
  bool skip_bad_rows = false;
  bool keep_last = false;
  // Each is a column's name, or its number from 1.
  std::string time_column;
  std::vector<std::string> tag_columns;
  std::vector<std::string> float_columns;
  std::vector<std::string> integer_columns;
  std::vector<std::string> text_columns;
  std::vector<std::string> ignored_columns;

  // Only a layout file says these. Its columns are also in the lists above.
  std::string time_format;
  std::string clock_field;      // that columns headed by clocks fill
  std::string row_order;        // any
  std::string stated_zones;     // ignore
  std::string remarks;          // ignore
  std::string blank_tags;       // allow
  std::string rows_in_texts;    // allow
  std::string empty_text;       // null, sample
  std::string short_rows;       // allow, bad
  std::string last_line_end;    // required, optional
  std::string clock_column;     // beside the dates
  std::string fraction_column;  // which counts `fraction_ns` since the time's whole second
  int64_t fraction_ns = 0;
  std::vector<ColumnLayout> columns;  // all of the file's, or none
  std::vector<ColumnLayout> series;
};

}  // namespace weir::load
