// Holds --zone against the zone that a file states for all its times: in their heading, as in
// `Time (CET)`, or else in a title, as in `Time zone: Europe/Helsinki`.
#pragma once

#include <absl/time/time.h>

#include "load/doubts.h"
#include "load/table_layout.h"

namespace weir::load {

// Such as Europe/Stockholm.
std::optional<absl::TimeZone> zone_of_place(std::string_view text);

// The cells that head the time and its clock, units included.
std::vector<std::string_view> time_headings(const TableLayout& layout);

// `Time zone: UTC` does. `Time zone: GMT Standard Time` is Windows' name for British local time.
bool title_says_utc(const SampleRow& title);

class StatedZone {
 public:
  StatedZone(const TableLayout& layout, const Options& options);

  // The time in that line was placed at `time_ns` by `zone`.
  void check(uint64_t line, int64_t time_ns, const absl::TimeZone& zone, Doubts& doubts) const;

 private:
  struct Name {
    std::string text;
    std::optional<absl::TimeZone> place;  // for CET and its kin, one that has that time
    std::optional<int> offset_s;
  };

  static std::vector<Name> names_in(const std::string& text);
  static std::vector<Name> utc_in(const std::string& zone);
  void read_titles(const std::vector<SampleRow>& titles);
  bool fits(const Name& name, absl::Time time, const absl::TimeZone& zone) const;

  const Options& options_;
  std::vector<Name> names_;  // the times may be in any of them
  bool is_title_ = false;
};

}  // namespace weir::load
