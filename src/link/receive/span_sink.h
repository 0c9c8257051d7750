// Where whole spans go that a replica's store must not take.
#pragma once

#include "base/bytes.h"
#include "base/runtime.h"

namespace weir {

class SpanSink {
 public:
  virtual ~SpanSink() = default;

  // `done` runs once the live span is durable. Without it, the span may wait for others.
  virtual void keep_live(SharedBytes span, Callback<Status> done) = 0;
  // A finished sealed span. Its file stays the caller's.
  virtual void keep_file(std::string path, Callback<Status> done) = 0;
};

}  // namespace weir
