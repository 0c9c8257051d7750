#include "collect/device.h"

#include "base/log.h"

namespace weir {

Device::State Device::state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

void Device::note_receiving() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(state_, {true}).is_receiving) log::info("{}: receiving", name_);
}

void Device::note_failure(const Status& failure) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(state_, {false, failure}).problem != failure) {
    log::warning("{}: {}", name_, message_of(failure));
  }
}

bool Device::rest(const std::stop_token& stop, Duration length) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace weir
