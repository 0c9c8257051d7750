// A deletion names series and a range of time. This finds the samples that it removed.
#pragma once

#include "store/read/snapshot.h"

namespace weir::storage {

struct DeletedSample {
  SeriesId series = 0;
  int64_t time_ns = 0;
  Position position;  // of the deletion

  auto operator<=>(const DeletedSample&) const = default;
};

// Those of all deletions after `since`, in order.
class DeletedSamples {
 public:
  DeletedSamples(Snapshot snapshot, Position since, const Selection& selection);
  ~DeletedSamples();

  // Null at the end. Valid until `pop`, which must follow a `peek`.
  Result<const DeletedSample*> peek();
  void pop();

 private:
  struct Stream;

  const Snapshot snapshot_;
  std::vector<std::unique_ptr<Stream>> heap_;
};

}  // namespace weir::storage
