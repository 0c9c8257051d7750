#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

struct inflate_state;

namespace weir {

// Inflates one or more gzip members, a step at a time. Only the last step checks the checksum.
class Inflater {
 public:
  explicit Inflater(std::string_view compressed);
  ~Inflater();

  bool finished() const { return finished_; }
  // Appends at most 256 KiB.
  Status step(std::string& plain);

 private:
  std::unique_ptr<inflate_state> stream_;
  bool finished_;
};

// `may_grow_to(size)` is asked as the output grows, and its error ends the work.
Result<std::string> gunzip(std::string_view compressed,
                           const std::function<Status(size_t)>& may_grow_to);

}  // namespace weir
