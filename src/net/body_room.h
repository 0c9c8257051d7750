// The memory that the bodies of requests share. A body has its room from when it is announced.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace weir {

// Thread-safe. Large bodies leave a fifth free, of which no token takes more than it leaves. A body
// that has been arriving for longer than `patience` gives way to one that needs the room more.
// A body that lacks room because another token holds more waits for it, and that token gets no
// more. Two of the largest bodies may not fit together, so a token's only large one may have a
// spare place.
class BodyRoom {
 public:
  static constexpr size_t kSmallBytesMax = size_t{1} << 20;

  // One request's part.
  class Holding {
   public:
    // Another thread may call `hang_up`, until `note_arrival`. It must end the upload.
    Holding(BodyRoom& room, std::string token, std::function<void()> hang_up);
    Holding(const Holding&) = delete;
    ~Holding();

    Status grow_to(size_t bytes);
    void note_arrival();

   private:
    bool fits(size_t bytes) const;
    size_t share_with(size_t bytes) const;
    bool keeps_another_waiting(size_t bytes) const;
    Status take_spare_place();
    Holding* find_one_to_give_way(size_t bytes, Duration patience) const;

    BodyRoom& room_;
    const std::string token_;
    const Duration began_ = monotonic_now();
    std::function<void()> hang_up_;  // empty once it has arrived or given way
    size_t bytes_ = 0;
    size_t awaited_bytes_ = 0;
    std::list<Holding*>::iterator place_;
  };

  explicit BodyRoom(size_t bytes_max, Duration patience = 5s)
      : bytes_max_(bytes_max), patience_(patience) {}

 private:
  struct Share {
    size_t bytes = 0;
    size_t small_bytes = 0;
  };

  void resize(const std::string& token, size_t from_bytes, size_t to_bytes);

  const size_t bytes_max_;
  const Duration patience_;
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t bytes_ = 0;
  size_t waiting_ = 0;
  const Holding* in_spare_place_ = nullptr;
  std::map<std::string, Share> shares_;  // by token
  std::list<Holding*> holdings_;         // oldest first
};

}  // namespace weir
