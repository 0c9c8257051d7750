#pragma once

#include "base/environment.h"
#include "office/cluster/state_file.h"

namespace weir::office {

inline constexpr std::string_view kDiskLane = "office-disk";

// A state file that is written only when it has changed. Lives on the loop, and may be destroyed at
// any time.
template <class State>
class SavedState {
 public:
  SavedState(Environment environment, std::string path)
      : environment_(environment), path_(std::move(path)) {}

  // `done` hears whether the file has that state.
  void save(State state, Callback<bool> done = [](bool /*is_saved*/) {}) {
    std::string bytes = tagged::encode(state);
    if (bytes == saved_) return done(true);
    saved_ = std::move(bytes);
    environment_.runtime.offload(
        kDiskLane,
        [&fs = environment_.fs, path = path_, state = std::move(state)] {
          return save_state(fs, path, state);
        },
        lifetime_.guard([this, done = std::move(done)](const Status& status) mutable {
          if (!status.ok()) saved_.clear();
          done(status.ok());
        }));
  }

 private:
  Environment environment_;
  std::string path_;
  std::string saved_;  // what the file holds or is about to; empty if that is not known
  Lifetime lifetime_;
};

}  // namespace weir::office
