// The replica's end of a worker's connection.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "query/frames.h"
#include "query/page.h"

namespace weir {

// While a request is being served, a second thread sends pulses, so that the worker can tell slow
// work from a paused node. They stop if the work makes no progress for long, as on a hung disk.
class AnswerWriter final : public PageSink {
 public:
  explicit AnswerWriter(Socket& socket) : writer_(socket), pulser_([this] { send_pulses(); }) {}
  ~AnswerWriter() override;

  void begin();
  void want_cells(uint32_t wanted) { wanted_cells_ = wanted; }
  Status head(std::string_view body);
  Status data(std::string_view body);
  Status send(const Page& page) override;
  Status pulse() override;
  Status finish(const Result<std::string>& outcome);

 private:
  void send_pulses();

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
  std::thread pulser_;
};

}  // namespace weir
