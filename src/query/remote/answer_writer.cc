#include "query/remote/answer_writer.h"

#include <ctime>
#include <thread>

#include "base/disk_delays.h"
#include "base/priority.h"

namespace weir {
namespace {

constexpr Duration kPulseInterval = 100ms;
constexpr int kPulsesWithoutProgressMax = 20s / kPulseInterval;
constexpr Duration kReadOverdueAfter = 250ms;
constexpr Duration kShortAnswerMax = 2ms;
// A new thread costs about as much as it saves on a few pins.
constexpr int kShortAnswersToRise = 4;

// A worker that hears nothing turns to another replica, and is more patient if it must come back.
bool may_be_at_work(int pulses_without_progress) {
  return pulses_without_progress == 0 ||
         (pulses_without_progress < kPulsesWithoutProgressMax &&
          data_disk().reads.read().oldest_under_way < kReadOverdueAfter);
}

}  // namespace

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

void AnswerWriter::run(absl::FunctionRef<void()> answer_requests) {
  stopping_ = false;
  const std::jthread answerer([&] {
    answer_requests();
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    changed_.notify_one();
  });
  send_pulses();
}

bool AnswerWriter::is_worth_replacing() const {
  return short_answers_ >= kShortAnswersToRise && is_own_thread_lowered();
}

// The thread's own clock costs a system call, so the cheap one is asked first.
bool AnswerWriter::is_long() const {
  return expects_long_ || (monotonic_now() - began_ > kShortAnswerMax &&
                           thread_cpu_time() - cpu_time_before_ > kShortAnswerMax);
}

void AnswerWriter::yield_if_long() const {
  if (!is_own_thread_lowered() && is_long()) lower_own_thread_to(Priority::query);
}

void AnswerWriter::begin() {
  began_ = monotonic_now();
  cpu_time_before_ = thread_cpu_time();
  expects_long_ = false;
  const std::scoped_lock lock(mutex_);
  answering_ = true;
  pulses_without_progress_ = 0;
  if (std::exchange(asleep_, false)) changed_.notify_one();
}

void AnswerWriter::expect_long() {
  expects_long_ = true;
  yield_if_long();
}

Status AnswerWriter::head(std::string_view body) {
  const std::scoped_lock lock(mutex_);
  return writer_.write(FrameKind::head, body);
}

Status AnswerWriter::data(std::string_view body) {
  yield_if_long();
  const std::scoped_lock lock(mutex_);
  pulses_without_progress_ = 0;
  return writer_.write(FrameKind::data, body);
}

Status AnswerWriter::send(const Page& page) {
  encode_page(page, wanted_cells_, page_bytes_);
  return data(page_bytes_);
}

Status AnswerWriter::pulse() {
  yield_if_long();
  pulses_without_progress_.store(0, std::memory_order_relaxed);
  return worker_has_left_ ? unavailable("the worker has left") : ok();
}

Status AnswerWriter::finish(const Result<std::string>& outcome) {
  short_answers_ = is_long() ? 0 : std::min(short_answers_ + 1, kShortAnswersToRise);
  const std::scoped_lock lock(mutex_);
  answering_ = false;
  return writer_.finish(outcome);
}

void AnswerWriter::send_pulses() {
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, kPulseInterval, [&] { return stopping_; })) {
    if (!answering_) {
      asleep_ = true;
      changed_.wait(lock, [&] { return stopping_ || !asleep_; });
    } else if (may_be_at_work(pulses_without_progress_)) {
      ++pulses_without_progress_;
      if (!writer_.write(FrameKind::pulse).ok()) worker_has_left_ = true;
    }
  }
}

}  // namespace weir
