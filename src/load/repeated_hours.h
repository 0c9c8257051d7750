// For `--repeated-hour in-order`: finds where a file's rows pass from the first run of an hour that
// occurred twice to the second.
//
// The sign is that the clock goes back. If the whole file shows it just once, that holds for all
// its sensors, also for one that was silent in one run. Otherwise each sensor's rows must show it.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "load/doubts.h"

namespace weir::load {

struct DataRow;

class RepeatedHours {
 public:
  // The survey: every row, with its time in the first run, and then `settle`.
  void observe(const DataRow& data);
  void settle(Doubts& doubts) const;

  // Of a row that lies in such an hour.
  bool is_in_second_run(const DataRow& data) const;

 private:
  struct Step {
    int64_t time_ns = 0;
    std::optional<int64_t> hour;
    uint64_t filled = 0;  // a bit for each cell that is not empty
  };
  // How some rows, a sensor's or all, pass through one hour.
  struct Passage {
    uint64_t first_line = 0;
    uint64_t rows = 0;
    uint64_t back_line = 0;    // where the clock goes back
    uint64_t repeat_line = 0;  // where a row fills the cells of the row before, at about its time
    bool is_disordered = false;
    // For the whole file: rows lead up to the hour, or one sensor's clock goes back too. Otherwise
    // the clock may have gone back because the next sensor's rows began.
    bool is_credible = false;
  };
  static constexpr size_t kWholeFile = SIZE_MAX;

  void follow(size_t owner, std::optional<Step>& before, const Step& now, uint64_t line);
  // The first line of the second run, or zero if the rows do not show it.
  uint64_t turn_line(size_t key_index, int64_t hour) const;

  std::optional<Step> last_;
  bool goes_back_elsewhere_ = false;  // as in a file that is sorted by hour, and then by sensor
  std::vector<std::optional<Step>> last_by_key_;
  absl::btree_map<std::pair<size_t, int64_t>, Passage> passages_;  // by key and hour
};

}  // namespace weir::load
