// The replica's end of a worker's connection.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/time.h"
#include "query/page.h"
#include "query/remote/frames.h"

namespace weir {

// Of the calling thread. It costs a system call.
Duration thread_cpu_time();

// While a request is being served, a second thread sends pulses, so that the worker can tell slow
// work from a paused node. They stop if the work makes no progress for long, or while a read hangs.
//
// The thread that answers has the node's priority at first, which lets it run the loop for a pin.
// Once an answer has taken 2 ms of CPU, it yields to replication. A thread cannot rise again, so it
// is replaced when the answers have become short.
class AnswerWriter final : public PageSink {
 public:
  explicit AnswerWriter(Socket& socket) : writer_(socket) {}

  // Runs `answer_requests` on a new thread, and sends the pulses from this one until it returns.
  void run(absl::FunctionRef<void()> answer_requests);
  bool is_worth_replacing() const;

  void begin();
  // Yields at once, before work that may go on for a while without a pulse.
  void expect_long();
  void want_cells(uint32_t wanted) { wanted_cells_ = wanted; }
  Status head(std::string_view body);
  Status data(std::string_view body);
  Status send(const Page& page) override;
  Status pulse() override;
  Status finish(const Result<std::string>& outcome);

 private:
  void send_pulses();
  bool is_long() const;
  void yield_if_long() const;

  Duration began_{};
  Duration cpu_time_before_{};
  bool expects_long_ = false;
  int short_answers_ = 0;  // in a row
  uint32_t wanted_cells_ = 0;
  std::string page_bytes_;

  std::mutex mutex_;
  std::condition_variable changed_;
  FrameWriter writer_;
  std::atomic<bool> worker_has_left_ = false;
  bool answering_ = false;
  bool asleep_ = false;
  bool stopping_ = false;
  std::atomic<int> pulses_without_progress_ = 0;
};

}  // namespace weir
