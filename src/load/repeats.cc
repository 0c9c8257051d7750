#include "load/repeats.h"

#include <algorithm>

#include "base/hash.h"

namespace weir::load {
namespace {

constexpr size_t kMarksMax = 4 << 20;

}  // namespace

void RepeatFinder::add(const DataRow& data) {
  Mark mark{.place = checksum({reinterpret_cast<const char*>(&data.time_ns), sizeof data.time_ns},
                              data.key_index),
            .line = static_cast<uint32_t>(data.row.line)};
  uint64_t values = 0;
  for (size_t i = 0; i < data.row.cells.size(); ++i) {
    if (!layout_.columns[i].is_field() || data.row.cells[i].empty()) continue;
    values += checksum(data.row.cells[i], i);
    mark.columns |= 1U << (i % 16);
  }
  mark.values = static_cast<uint16_t>(values);

  if (data.key_index >= last_by_key_.size()) last_by_key_.resize(data.key_index + 1);
  Last& last = last_by_key_[data.key_index];
  if (last.mark.line != 0) {
    compare(last.mark, mark);
    went_back_ |= data.time_ns <= last.time_ns;
  }
  last = {mark, data.time_ns};
  if (marks_.size() < kMarksMax) marks_.push_back(mark);
}

void RepeatFinder::compare(const Mark& a, const Mark& b) {
  if (a.place != b.place || a.values == b.values || (a.columns & b.columns) == 0) return;
  if (!clash_ || b.line < clash_->second) clash_ = {a.line, b.line};
}

std::optional<std::pair<uint64_t, uint64_t>> RepeatFinder::finish() {
  if (went_back_ && !clash_) {
    std::ranges::sort(marks_, {},
                      [](const Mark& mark) { return std::pair(mark.place, mark.line); });
    for (size_t i = 1; i < marks_.size(); ++i) compare(marks_[i - 1], marks_[i]);
  }
  return clash_;
}

}  // namespace weir::load
