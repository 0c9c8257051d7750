// A file that has been read through once and found free of doubt, so that loading it cannot stop
// halfway for a reason that lies in the file.
#pragma once

#include <limits>
#include <memory>

#include "load/options.h"
#include "load/text_file.h"

namespace weir::load {

// Takes one whole line of line protocol, without its newline.
using LineSink = std::function<Status(std::string_view line)>;

struct Preview {
  // How the file was read: pairs of a label and a line of text.
  std::vector<std::pair<std::string, std::string>> facts;
  std::vector<uint64_t> series;  // sorted hashes of their names, if the loader made those up
  uint64_t samples = 0;
  int64_t first_ns = std::numeric_limits<int64_t>::max();
  int64_t last_ns = std::numeric_limits<int64_t>::min();

  void add(int64_t time_ns, uint64_t count) {
    samples += count;
    first_ns = std::min(first_ns, time_ns);
    last_ns = std::max(last_ns, time_ns);
  }
};

struct Source {
  Preview preview;
  // Reads the file again, and gives its samples in order, with times in nanoseconds.
  std::function<Status(const LineSink&)> convert;
};

// `file` and `options` must outlive the result.
Result<Source> survey_csv(const TextFile& file, const Options& options);
Result<Source> survey_line_protocol(const TextFile& file, const Options& options);
// One of the two, by the options, the file's name or its first line.
Result<Source> survey(const TextFile& file, const Options& options);

}  // namespace weir::load
