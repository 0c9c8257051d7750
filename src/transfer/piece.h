// One request for some bytes of an item, and what carries it to a holder and back.
#pragma once

#include "transfer/sink.h"

namespace weir::transfer {

// At 80 MB/s, which is one connection's rate through a tunnel, this takes 50 ms.
inline constexpr uint64_t kPieceBytesMax = 4 << 20;
inline constexpr size_t kItemBytesMax = 1024;

// A tagged record. Only the holder's Lender knows what the name of an item means.
struct Ask {
  std::string item;
  Extent extent;
  // A holder that needs its port for itself may put it off, with the error `aborted`.
  bool can_wait = false;
};

// How a piece has ended. Whatever came before a failure stays in the sink.
struct Outcome {
  Status status;
  bool is_refusal = false;  // the holder has answered, with that error
  // From the request until the last byte, less the time that either end spent on its own work.
  Duration on_the_way{};
};

// A Fetcher makes it, and a Carrier fills and ends it. Any thread may call.
class Piece : public std::enable_shared_from_this<Piece> {
 public:
  // `ended` runs on the loop, at most once.
  Piece(Runtime& runtime, Ask ask, std::shared_ptr<Sink> sink, Callback<Outcome> ended);

  const Ask& ask() const { return ask_; }

  // For the carrier.
  void note_heard() { heard_at_ = runtime_.now(); }
  // Writes the next bytes, and blocks.
  Status take(std::string_view bytes);
  void end(Outcome outcome);
  // In place of those three, for an answer that came as one message. It does not block.
  void take_answer(Result<std::string> answer, Duration on_the_way);
  // `interrupt` runs if the piece is cancelled before the next call. False if it is already.
  bool on_cancel(Task interrupt);

  // For the fetcher.
  Duration heard_at() const { return heard_at_; }
  // Whether it waits for this machine's disk, and not for the holder.
  bool is_writing() const { return is_writing_; }
  void cancel();
  bool is_cancelled() const { return is_cancelled_; }

 private:
  Runtime& runtime_;
  const Ask ask_;
  const std::shared_ptr<Sink> sink_;
  uint64_t taken_bytes_ = 0;
  std::atomic<Duration> heard_at_;
  std::atomic<bool> is_writing_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;
  Task interrupt_;
  Callback<Outcome> ended_;
};
using PiecePtr = std::shared_ptr<Piece>;

// Used on the loop.
class Carrier {
 public:
  virtual ~Carrier() = default;

  // It need never end the piece, since the fetcher keeps the time. It ends none before it returns.
  virtual void carry(const std::string& holder, const PiecePtr& piece) = 0;
  // The size of a piece for which the path has this much room.
  virtual uint64_t fit(uint64_t room_bytes) const { return room_bytes; }
};

}  // namespace weir::transfer
