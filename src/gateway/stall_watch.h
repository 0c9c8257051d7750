// A diode gets its answer once the file's packets are written, so that a restart loses none. But it
// may send nothing meanwhile, not even live spans. So if one chain's uploads stop moving, as on a
// disk that hangs, this accepts them early. Being slow is no reason, since keeping a whole upload
// would only add work. Lives on the loop.
#pragma once

#include <deque>

#include "gateway/upload.h"

namespace weir::gateway {

class StallWatch {
 public:
  // About ten times what the largest ordinary file takes.
  static constexpr Duration kStalledAfter = 150ms;

  explicit StallWatch(Runtime& runtime) : runtime_(runtime) {}

  void add(const UploadPtr& upload, bool may_be_early);
  // Its packets have been written.
  void remove(const UploadPtr& upload);

 private:
  void look();

  Runtime& runtime_;
  std::deque<std::pair<UploadPtr, bool>> waiting_;  // with whether it may yet be accepted early
  Duration moved_at_{};
  bool will_look_ = false;
};

}  // namespace weir::gateway
