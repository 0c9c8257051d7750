// Keeps genuine files of a later format, and offers them again at each start, which is how an
// upgrade ends. Once it is full, newer ones are dropped: a carousel or a resend brings those.
#pragma once

#include "gateway/reception/parked_files.h"
#include "gateway/upload.h"

namespace weir::gateway {

class TooNewFiles {
 public:
  TooNewFiles(Environment environment, std::string folder, uint64_t bytes_max,
              std::function<void(Offer)> take);

  void start() { files_.set_offering(true); }
  void keep(FileBytes file, const Receipt& receipt);
  uint64_t bytes() const { return files_.bytes(); }
  std::vector<Alarm> alarms(std::string_view section) const;

 private:
  void offer(std::shared_ptr<const File> file, Callback<Result<bool>> done);

  std::function<void(Offer)> take_;
  ParkedFiles files_;
  std::string detail_;  // empty until a file has proved too new for this release
};

}  // namespace weir::gateway
