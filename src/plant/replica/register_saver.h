// A starting node applies nothing until it has heard its peers. So neither their addresses nor a
// token's revocation can wait in the log, and each is saved with the checkpoint.
#pragma once

#include "plant/replica/replica.h"

namespace weir {

class RegisterSaver {
 public:
  RegisterSaver(Runtime& runtime, Replica& replica) : runtime_(runtime), replica_(replica) {}

  // One save runs at a time, since each checkpoint has all the registers.
  void note_change() {
    if (std::exchange(state_, State::due_again) == State::saved) save();
  }

 private:
  enum class State : uint8_t { saved, saving, due_again };

  void save() {
    state_ = State::saving;
    replica_.save_registers([this](const Status& saved) {
      if (!saved.ok()) return runtime_.after(1s, lifetime_.guard([this] { save(); }));
      if (std::exchange(state_, State::saved) == State::due_again) save();
    });
  }

  Runtime& runtime_;
  Replica& replica_;
  State state_ = State::saved;
  Lifetime lifetime_;
};

}  // namespace weir
