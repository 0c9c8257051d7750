#include "transfer/spreader.h"

#include <algorithm>

namespace weir::transfer {
namespace {

constexpr Duration kAhead = 1s;
// Small items go side by side from the start, and so fill a long path.
constexpr uint64_t kAheadBytesMin = 64 << 10;
constexpr double kFarQuickerTimes = 3;
constexpr Duration kMovedAfterMin = 1s;

}  // namespace

std::pair<uint64_t, uint64_t> Spreader::bytes_at(Receiver receiver) const {
  std::pair<uint64_t, uint64_t> bytes;
  for (const auto& [item, errand] : errands_) {
    if (errand.receiver != receiver) continue;
    bytes.first += errand.unasked_bytes;
    bytes.second += errand.bytes;
  }
  return bytes;
}

std::optional<Spreader::Receiver> Spreader::choose(std::span<const Receiver> receivers,
                                                   Duration now) {
  std::optional<Receiver> best;
  for (const Receiver receiver : receivers) {
    Record& record = records_[receiver];
    for (; !record.asked.empty() && record.asked.front().first < now - kAhead;
         record.asked.pop_front()) {
      record.asked_bytes -= record.asked.front().second;
    }
    const auto bytes = bytes_at(receiver);
    if (bytes.first <= record.asked_bytes + kAheadBytesMin && (!best || bytes < bytes_at(*best)))
      best = receiver;
  }
  return best;
}

void Spreader::begin(Item item, Receiver receiver, uint64_t bytes, Duration now) {
  errands_[item] = {receiver, bytes, bytes, now};
}

void Spreader::note_asked(Item item, uint64_t bytes, Duration now) {
  Errand& errand = errands_.at(item);
  Record& record = records_[errand.receiver];
  record.asked.emplace_back(now, bytes);
  record.asked_bytes += bytes;
  if (errand.unasked_bytes > 0 && bytes >= errand.unasked_bytes)
    record.seconds_per_byte = to_seconds(now - errand.began) / static_cast<double>(errand.bytes);
  errand.unasked_bytes -= std::min(bytes, errand.unasked_bytes);
}

void Spreader::note_had(Item item, uint64_t bytes) {
  Errand& errand = errands_.at(item);
  errand.unasked_bytes =
      std::min(errand.unasked_bytes, errand.bytes - std::min(bytes, errand.bytes));
}

void Spreader::end(Item item) { errands_.erase(item); }

std::optional<Spreader::Receiver> Spreader::far_quicker(Item item,
                                                        std::span<const Receiver> receivers,
                                                        Duration now) const {
  const Errand& errand = errands_.at(item);
  if (now - errand.began < kMovedAfterMin) return std::nullopt;
  const double left_s = to_seconds(now - errand.began) * static_cast<double>(errand.unasked_bytes) /
                        static_cast<double>(errand.bytes - errand.unasked_bytes + 1);
  for (const Receiver receiver : receivers) {
    const auto record = records_.find(receiver);
    if (record == records_.end() || bytes_at(receiver).first > 0) continue;
    const std::optional<double> each = record->second.seconds_per_byte;
    if (each && kFarQuickerTimes * *each * static_cast<double>(errand.bytes) < left_s)
      return receiver;
  }
  return std::nullopt;
}

}  // namespace weir::transfer
