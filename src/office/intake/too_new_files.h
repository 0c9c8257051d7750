// Keeps genuine files of a later format, and offers them again at each start, which is how an
// upgrade ends. Once it is full, newer ones are dropped: a carousel or a resend brings those.
#pragma once

#include <deque>

#include "office/intake/intake.h"

namespace weir::office {

class TooNewFiles {
 public:
  TooNewFiles(Environment environment, std::string folder, uint64_t bytes_max, Intake& intake)
      : environment_(environment),
        folder_(std::move(folder)),
        bytes_max_(bytes_max),
        intake_(intake) {}

  void start();
  void keep(FileBytes file, const Receipt& receipt);
  std::vector<Alarm> alarms() const;

 private:
  void offer_next();
  void settle(uint64_t size, const Result<Receipt>& receipt);

  Environment environment_;
  std::string folder_;
  uint64_t bytes_max_;
  Intake& intake_;
  std::deque<std::string> to_offer_;
  uint64_t kept_files_ = 0;
  uint64_t kept_bytes_ = 0;
  uint64_t dropped_files_ = 0;
  size_t writing_ = 0;
  std::string detail_;
};

}  // namespace weir::office
