#include "base/disk_delays.h"

#include <fmt/format.h>

#include <algorithm>

namespace weir {
namespace {

constexpr Duration kOverdueAfter = 400ms;
constexpr Duration kHungAfter = 3s;
constexpr Duration kCountEvery = 1s;
// A disk that gets no more queries has few reads to be judged by.
constexpr Duration kForgottenAfter = 5s;
constexpr Duration kAlarmAfter = 15s;
// One slow read in this many is trouble, since most come from memory. One slow sync in two is.
constexpr uint64_t kReadsPerSlowOne = 4;
constexpr uint64_t kSyncsPerSlowOne = 2;

bool was_slow(const DelayMeter::Reading& before, const DelayMeter::Reading& now, uint64_t one_in) {
  return now.slow > before.slow && (now.slow - before.slow) * one_in >= now.done - before.done;
}

}  // namespace

DelayMeter::Timed::Timed(DelayMeter* meter, bool counted) : meter_(meter), counted_(counted) {
  if (meter_ == nullptr) return;
  began_ = monotonic_now();
  for (std::atomic<Duration>& slot : meter_->under_way_) {
    Duration free{};
    if (slot.load(std::memory_order_relaxed) != free ||
        !slot.compare_exchange_strong(free, began_)) {
      continue;
    }
    slot_ = &slot;
    return;
  }
}

DelayMeter::Timed::~Timed() {
  if (slot_ != nullptr) slot_->store({}, std::memory_order_relaxed);
  if (meter_ == nullptr || !counted_) return;
  ++meter_->done_;
  if (monotonic_now() - began_ >= meter_->slow_from_) ++meter_->slow_;
}

DelayMeter::Reading DelayMeter::read() const {
  Reading reading{done_, slow_};
  const Duration now = monotonic_now();
  for (const Duration began : under_way_) {
    if (began != Duration{})
      reading.oldest_under_way = std::max(reading.oldest_under_way, now - began);
  }
  return reading;
}

DataDisk& data_disk() {
  static DataDisk disk;
  return disk;
}

DiskDelays data_disk_delays() { return {data_disk().reads.read(), data_disk().syncs.read()}; }

void DiskJudge::tick(Duration now, const DiskDelays& delays) {
  last_ = delays;
  std::string_view trouble;
  if (now - counted_at_ >= kCountEvery) {
    if (was_slow(counted_.reads, delays.reads, kReadsPerSlowOne)) trouble = "is slow to read";
    if (was_slow(counted_.syncs, delays.syncs, kSyncsPerSlowOne)) trouble = "is slow to sync";
    counted_ = delays;
    counted_at_ = now;
  }
  if (const Duration wait = delays.reads.oldest_under_way; wait >= kOverdueAfter) {
    trouble = wait >= kHungAfter ? "has a read that does not end" : "is slow to read";
  }
  if (const Duration wait = delays.syncs.oldest_under_way; wait >= kOverdueAfter) {
    trouble = wait >= kHungAfter ? "has a write that does not end" : "is slow to sync";
  }
  if (!trouble.empty()) {
    trouble_ = trouble;
    troubled_at_ = now;
    slow_since_ = slow_since_.value_or(now);
  } else if (now - troubled_at_ >= kForgottenAfter) {
    slow_since_.reset();
  }
}

bool DiskJudge::reads_hang() const { return last_.reads.oldest_under_way >= kHungAfter; }

std::optional<Alarm> DiskJudge::alarm(std::string_view node) const {
  if (!slow_since_ || troubled_at_ - *slow_since_ < kAlarmAfter) return std::nullopt;
  return Alarm{"disk_slow", fmt::format("the data disk of {} {}", node, trouble_),
               "Check that disk, and what else uses it. The other nodes do the work meanwhile."};
}

}  // namespace weir
