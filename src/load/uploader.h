// Sends lines in batches, while the next are being made. Each key keeps to one lane, and a lane
// sends one batch at a time, so that of two rows for one series and time the later still wins.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "load/stage.h"

namespace weir::load {

class Uploader {
 public:
  // Saves one batch. `unavailable` means that it is worth another try, which is harmless even if
  // the batch was saved after all. After `too_large` it is sent in halves.
  using Post = std::function<Status(std::string_view batch)>;

  // A request must not outlast its timeout on a slow line. So a lane's first is small, and it
  // doubles its requests while they are brisk, and halves them when they take twice that time.
  struct Pace {
    size_t first_bytes;
    Duration brisk;
  };

  // One lane for each of `posts`. Gives up on a batch after `patience`. `on_wait` hears why a batch
  // is about to be tried again. The functions are called on other threads.
  Uploader(const std::vector<Post>& posts, Duration patience,
           std::function<void(const Status&)> on_wait, Pace pace = {SIZE_MAX, 1min});

  // No two lines have the same series and time. The lanes then take whole batches in turn, so that
  // a single key keeps them all busy.
  void allow_any_order() { turn_ = 0; }
  Status add(std::string_view line);
  // Returns once all that was added is saved.
  Status flush();

 private:
  struct Batch {
    std::string text;
    std::vector<uint32_t>
        line_starts;  // a string may hold newlines, so the text does not show them
  };
  struct Lane {
    explicit Lane(std::function<Result<bool>(const Batch&)> send) : sender(std::move(send)) {}
    Status hand_over();

    Stage<Batch> sender;
    Batch filling;
  };

  // `request_bytes` is the lane's own, and lasts from batch to batch.
  Status send(const Post& post, const Batch& batch, size_t& request_bytes) const;

  Pace pace_;
  Duration patience_;
  std::function<void(const Status&)> on_wait_;
  std::deque<Lane> lanes_;
  std::optional<size_t> turn_;
};

}  // namespace weir::load
