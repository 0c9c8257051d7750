#include "load/repeated_hours.h"

#include "load/table_walk.h"

namespace weir::load {
namespace {

// Rows that are less out of order than this were only logged late.
constexpr int64_t kLateNsMax = int64_t{5} * 60 * 1'000'000'000;
// After the turn, a step forward of this much may be a late row of the first run.
constexpr int64_t kAlmostHourNs = int64_t{3600} * 1'000'000'000 - kLateNsMax;

}  // namespace

void RepeatedHours::observe(const DataRow& data) {
  Step now{data.time_ns, data.repeated_hour};
  for (size_t column = 0; now.hour && column < data.row.cells.size(); ++column) {
    if (!data.row.cells[column].empty()) now.filled |= uint64_t{1} << column % 64;
  }
  if (data.key_index >= last_by_key_.size()) last_by_key_.resize(data.key_index + 1);
  follow(data.key_index, last_by_key_[data.key_index], now, data.row.line);
  follow(kWholeFile, last_, now, data.row.line);
}

void RepeatedHours::follow(size_t owner, std::optional<Step>& before, const Step& now,
                           uint64_t line) {
  const bool goes_back = before && now.time_ns < before->time_ns - __int128{kLateNsMax};
  const bool stays = before && before->hour == now.hour;
  if (goes_back && owner == kWholeFile && !(stays && now.hour)) goes_back_elsewhere_ = true;
  if (goes_back && !stays && before->hour) passages_[{owner, *before->hour}].is_disordered = true;
  if (now.hour) {
    Passage& passage = passages_[{owner, *now.hour}];
    if (!stays) {
      passage.is_disordered |= goes_back || passage.rows > 0;
      passage.is_credible = before.has_value();
    } else if (goes_back) {
      passage.is_disordered |= passage.back_line > 0;
      passage.back_line = line;
    } else if (passage.back_line > 0 && now.time_ns - before->time_ns > kAlmostHourNs) {
      passage.is_disordered = true;
    } else if (now.time_ns <= before->time_ns && now.filled == before->filled) {
      passage.repeat_line = line;
    }
    if (passage.rows++ == 0) passage.first_line = line;
    if (stays && goes_back && owner != kWholeFile)
      passages_[{kWholeFile, *now.hour}].is_credible = true;
  }
  before = now;
}

uint64_t RepeatedHours::turn_line(size_t key_index, int64_t hour) const {
  for (const size_t owner : {kWholeFile, key_index}) {
    const auto found = passages_.find({owner, hour});
    if (found == passages_.end() || found->second.is_disordered) continue;
    const Passage& passage = found->second;
    if (passage.back_line > 0 &&
        (owner == key_index || (passage.is_credible && !goes_back_elsewhere_)))
      return passage.back_line;
    // The clock of hourly readings never goes back: it shows one time twice.
    if (owner == key_index && passage.rows == 2) return passage.repeat_line;
  }
  return 0;
}

void RepeatedHours::settle(Doubts& doubts) const {
  for (const auto& [place, passage] : passages_) {
    if (place.first == kWholeFile || turn_line(place.first, place.second) > 0) continue;
    doubts.raise(Doubt::repeated_hour,
                 "line {}: its hour occurred twice, but its sensor's rows do not run through that "
                 "hour twice, oldest first. Use --repeated-hour first or second; or sort the rows, "
                 "or write the offset after those times.",
                 passage.first_line);
  }
}

bool RepeatedHours::is_in_second_run(const DataRow& data) const {
  const uint64_t line = turn_line(data.key_index, data.repeated_hour.value_or(0));
  return line > 0 && data.row.line >= line;
}

}  // namespace weir::load
