// Answers a diode whose upload waits for another node, or for a disk that stalls. The diode never
// sends an answered file again, so the file is first written to its chain's folder of deferred
// uploads, where the next process would find it. It is removed once its packets have been taken.
#pragma once

#include <map>

#include "base/environment.h"
#include "gateway/upload.h"

namespace weir::gateway {

class EarlyAnswers {
 public:
  // `folder` has a folder for each chain.
  EarlyAnswers(Environment environment, std::string folder)
      : environment_(environment), folder_(std::move(folder)) {}

  void answer(const UploadPtr& upload);
  void note_finished(const UploadPtr& upload);

 private:
  void keep(const UploadPtr& upload);

  Environment environment_;
  std::string folder_;
  std::map<UploadPtr, std::string> paths_;
  std::multiset<Duration> writing_since_;
  uint64_t files_ = 0;
};

}  // namespace weir::gateway
