// PostgreSQL's formats for `to_char` of a number. What is not answered exactly as there is
// `invalid`.
#pragma once

#include <string>

#include "base/status.h"

namespace weir {

// Its patterns are FM, 9, 0, and the marks for groups and for the point.
class NumberFormat {
 public:
  static Result<NumberFormat> parse(std::string_view format);

  int decimals() const { return static_cast<int>(fraction_.size()); }
  // `number` is in plain notation, with exactly that many decimals.
  Result<std::string> write(std::string_view number) const;

 private:
  std::string whole_;
  std::string fraction_;
  bool pads_ = true;
};

}  // namespace weir
