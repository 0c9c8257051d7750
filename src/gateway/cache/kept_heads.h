// The newest signed head of each of a chain's last few leaderships. An office that has been away
// needs them to tell whose the cached spans are, and to learn of a rival that has since fallen
// silent. Lives on the loop.
#pragma once

#include "base/environment.h"
#include "gateway/upload.h"

namespace weir::gateway {

// A tagged record.
struct KeptHead {
  uint64_t session = 0;
  uint32_t link = 0;
  uint64_t counter = 0;
  SpanOrigin origin;
  std::string bytes;
  uint64_t file_bytes = 0;
  uint64_t serial = 0;  // rises with each head that is kept
};

class KeptHeads {
 public:
  KeptHeads(Environment environment, std::string path, Lane lane)
      : environment_(environment), path_(std::move(path)), lane_(std::move(lane)) {}

  // Call it first.
  void recover(Task done);
  void note(const Upload& upload);
  // Does nothing if the disk has them all, or got them within the last second.
  void save();

  // In the order in which they were first heard.
  const std::vector<KeptHead>& all() const { return heads_; }
  uint64_t serial() const { return serial_; }

 private:
  Environment environment_;
  std::string path_;
  Lane lane_;
  std::vector<KeptHead> heads_;
  uint64_t serial_ = 0;
  uint64_t saved_serial_ = 0;
  std::optional<Duration> save_at_ = Duration::min();  // empty while one is under way
};

}  // namespace weir::gateway
