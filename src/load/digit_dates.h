// Finds times that pass for counts since 1970, but may be dates with nothing between their parts:
// 1403241015 is a second in June 2014, and also 10:15 on 14 March 2024.
//
// One count in fifty reads as such a date, and only a very short run of them does.
#pragma once

#include <string>
#include <vector>

#include "load/doubts.h"

namespace weir::load {

class DigitDateFinder {
 public:
  DigitDateFinder();

  // Every time of the file, and then `finish`.
  void observe(std::string_view count, uint64_t line);
  void finish(Doubts& doubts) const;

 private:
  std::vector<std::string_view> spellings_;  // that fit all times so far
  std::string first_;                        // with its line
};

}  // namespace weir::load
