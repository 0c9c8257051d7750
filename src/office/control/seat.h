// This node's seat in the directory's log, while it has one.
//
// To the log, a seat's new holder is the old voter back with an empty disk, which must hear both
// other voters. If the former holder is still running, its word on how far it had come can stand in
// for one of them. So a voter may be drained just as another goes down.
//
// That word covers nothing that the new holder has done since. So it counts only for the process
// that the directory named when the seat moved, and not after a restart.
#pragma once

#include "office/control/directory_log.h"

namespace weir::office {

class Seat {
 public:
  // Makes the log of that seat.
  using MakeLog = std::function<std::unique_ptr<DirectoryLog>(const NodeName& seat)>;

  // `boot` is as in this node's reports.
  Seat(NodeName self, uint64_t boot, Calls& calls, const Directory& directory, MakeLog make_log);

  // Null unless this node holds a seat.
  DirectoryLog* log() const { return log_ && log_->seated() ? log_.get() : nullptr; }
  // It takes a seat only with `directory_is_current`.
  void tick(bool directory_is_current);
  // For an override that came before the log was open.
  void override_once_open() { awaits_override_ = directory_.seat_of(self_).has_value(); }

 private:
  struct Testament {
    NodeName seat;
    uint64_t tenure = 0;
    std::string words;  // as in ReplicatedLog
  };
  struct AskFormerHolder {
    static constexpr uint8_t kId = 21;
    using Reply = Testament;

    NodeName seat;
  };

  void ask_former_holder();

  NodeName self_;
  uint64_t boot_;
  Calls& calls_;
  const Directory& directory_;
  MakeLog make_log_;
  std::unique_ptr<DirectoryLog> log_;
  bool awaits_override_ = false;
  Testament held_;  // of the last seat that this node has held; it has words once that is lost
};

}  // namespace weir::office
