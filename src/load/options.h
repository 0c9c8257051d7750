// What the user has said about the files to load (docs/loading.md). Empty means not said: the file
// itself must then leave no doubt.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace weir::load {

struct Options {
  std::string format;  // csv, lp
  std::string encoding = "UTF-8";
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
};

// Refuses a value that is not one of its option's choices.
Status check_options(const Options& options);

}  // namespace weir::load
