// Something that the collector reads, whatever its protocol.
#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>

#include "collect/spool/spool.h"

namespace weir {

// Where a device's lines go.
struct Outlet {
  spool::Spool& spool;
  std::string db;
  Losses& losses;
};

class Device {
 public:
  struct State {
    bool is_receiving = false;
    Status problem;  // the last, unless it has received since
  };

  explicit Device(std::string name) : name_(std::move(name)) {}
  Device(const Device&) = delete;
  virtual ~Device() = default;

  // On a thread of its own, until it is stopped. It connects again after any failure.
  virtual void run(const std::stop_token& stop, const Outlet& outlet) = 0;

  // From any thread.
  const std::string& name() const { return name_; }
  State state() const;

 protected:
  static constexpr Duration kRetryAfter = 500ms;

  // These log each change.
  void note_receiving();
  void note_failure(const Status& failure);

  // False once it is stopped.
  static bool rest(const std::stop_token& stop, Duration length);

 private:
  const std::string name_;
  mutable std::mutex mutex_;
  State state_;
};

}  // namespace weir
