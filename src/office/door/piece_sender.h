// Sends spans to the replicas on one node, for all chains.
//
// Sealed spans go in the order in which they were given, so that each is finished early. Only as
// many pieces are under way as the peer answers promptly: more would only delay live data on a slow
// network. So a slow peer makes its spans wait here, on the disk, and nothing is dropped.
#pragma once

#include <list>

#include "office/door/messages.h"

namespace weir::office {

// A span whose proof has been checked.
struct Parcel {
  std::string source;
  SpanQuestion of;
  std::string live_bytes;
  std::string path;  // of a sealed one
  std::shared_ptr<const File> file;
  bool may_be_old = false;  // as in SpanPiece
};

// Lives on the loop. `calls` must outlive it.
class PieceSender {
 public:
  using Done = Callback<Result<Holding>>;
  static constexpr Duration kPatienceMin = 2s;  // for an answer

  PieceSender(Environment environment, Calls& calls, NodeName peer);

  // `done` gets `has` or `waits`, never before this returns.
  void send(std::shared_ptr<const Parcel> parcel, Done done);
  // While the peer's diodes need most of its network (intake/diode_queues.h). Call it every tick.
  void limit(std::optional<double> bytes_per_s);
  void give_up(const Status& why);

  // These three are of sealed spans.
  bool is_idle() const;
  uint64_t taken_bytes() const { return taken_bytes_; }
  // Of late, while any were under way. Empty if none were.
  std::optional<double> bytes_per_s() const;

 private:
  struct Transfer {
    std::shared_ptr<const Parcel> parcel;
    Done done;  // null once it has ended
    uint64_t next_offset = 0;
    size_t unanswered = 0;
  };
  using TransferPtr = std::shared_ptr<Transfer>;

  void send_whole(const TransferPtr& transfer);
  void advance();
  void send_piece(const TransferPtr& transfer, uint64_t offset, int attempt);
  void answered(const TransferPtr& transfer, const Result<Holding>& answer);
  void note_latency(Duration latency);
  void note_taken(uint64_t bytes);
  void finish(const TransferPtr& transfer, const Result<Holding>& outcome);
  Duration patience() const;

  Environment environment_;
  Calls& calls_;
  NodeName peer_;
  std::list<TransferPtr> transfers_;
  size_t under_way_ = 0;
  size_t under_way_max_;
  std::optional<double> credit_bytes_;  // under a limit
  Duration latency_{};                  // the longest of the last few
  uint64_t taken_bytes_ = 0;
  double recent_bytes_ = 0;
  double recent_s_ = 0;
  Duration taken_at_ = Duration::min();
  Duration busy_since_{};
};

}  // namespace weir::office
