// Sends lines in batches, while the next are being made. Each key keeps to one lane, and a lane
// sends one batch at a time, so that of two rows for one series and time the later still wins.
#pragma once

#include <deque>
#include <functional>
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

  // One lane for each of `posts`. Gives up on a batch after `patience`. `on_wait` hears why a batch
  // is about to be tried again. The functions are called on other threads.
  Uploader(const std::vector<Post>& posts, Duration patience,
           std::function<void(const Status&)> on_wait);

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

  // Of the lines from `first` up to `end`.
  Status send_lines(const Post& post, const Batch& batch, size_t first, size_t end) const;
  Status send(const Post& post, std::string_view text) const;

  Duration patience_;
  std::function<void(const Status&)> on_wait_;
  std::deque<Lane> lanes_;
};

}  // namespace weir::load
