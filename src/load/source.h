// A file that has been read through once and found free of doubt, so that loading it cannot stop
// halfway for a reason that lies in the file.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <optional>

#include "load/layout_file.h"
#include "load/text_file.h"

namespace weir::load {

// Takes one whole line of line protocol, without its newline.
using LineSink = std::function<Status(std::string_view line)>;

struct Preview {
  // A column that may name the sensor, and the one cell that it holds throughout.
  struct Label {
    std::string column;
    std::string cell;
  };

  // What the file says of all its rows, by subject, such as `the title`.
  using Headings = std::map<std::string, std::string>;

  // How the file was read: pairs of a label and a line of text.
  std::vector<std::pair<std::string, std::string>> facts;
  std::vector<uint64_t> series;      // sorted hashes of their names; none for line protocol
  std::map<uint64_t, Label> labels;  // by a hash of key and column
  Headings headings;
  uint64_t samples = 0;   // that a plant will keep
  uint64_t repeated = 0;  // further samples, which a later row replaces
  int64_t first_ns = std::numeric_limits<int64_t>::max();
  int64_t last_ns = std::numeric_limits<int64_t>::min();

  void cover(int64_t time_ns) {
    first_ns = std::min(first_ns, time_ns);
    last_ns = std::max(last_ns, time_ns);
  }
};

struct Source {
  Preview preview;
  // Reads the file again, and gives its samples in order, with times in nanoseconds.
  std::function<Status(const LineSink&)> convert;
};

// `file` and `options` must outlive the result. `draft` gets what is found out, even on failure.
Result<Source> survey_csv(const TextFile& file, const Options& options, Draft& draft);
Result<Source> survey_line_protocol(const TextFile& file, const Options& options);
// InfluxDB 2's CSV. A file is one if it has such a delimiter.
std::optional<char> find_flux_delimiter(const TextFile& file);
Result<Source> survey_flux(const TextFile& file, const Options& options, char delimiter,
                           Draft& draft);
// One of the three, by the options, the file's name or its first lines.
Result<Source> survey(const TextFile& file, const Options& options, Draft& draft);

}  // namespace weir::load
