// Sends lines in batches, one at a time so that later rows still win, while the next is being made.
#pragma once

#include <functional>

#include "base/status.h"
#include "base/time.h"
#include "load/stage.h"

namespace weir::load {

class Uploader {
 public:
  // Saves one batch. `unavailable` means that it is worth another try, which is harmless even if
  // the batch was saved after all.
  using Post = std::function<Status(std::string_view batch)>;

  // Gives up on a batch after `patience`. `on_wait` hears why a batch is about to be tried again.
  // Both functions are called on another thread.
  Uploader(Post post, Duration patience, std::function<void(const Status&)> on_wait);

  Status add(std::string_view line);
  // Returns once all that was added is saved.
  Status flush();

 private:
  Result<bool> send(std::string_view batch) const;

  Post post_;
  Duration patience_;
  std::function<void(const Status&)> on_wait_;
  std::string filling_;
  Stage<std::string> sender_;
};

}  // namespace weir::load
