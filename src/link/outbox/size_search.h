// Chooses between sizes of file by trying them. A trial sends files of another size for one round,
// and that size stays if it has more merit. Under a limit on bytes the rate is the same for all
// sizes, so small files win. Under a limit on files it grows with the size, so large ones do.
#pragma once

#include <array>

#include "link/outbox/take_meter.h"

namespace weir {

struct FileSize {
  double bytes = 0;
  bool is_held = false;  // the diode cannot take one such file in each tick
};

class SizeSearch {
 public:
  SizeSearch(Duration tick, double bytes_max) : tick_(tick), bytes_max_(bytes_max) {}

  void set_bytes_max(double bytes) { bytes_max_ = bytes; }
  // The size for the next round, after one that was sent with `size`.
  FileSize next(const Takes& takes, FileSize size, Duration now);
  // The diode has become faster than it was found to be. `kept` is then empty.
  void forget();

  // The best round so far, which a trial must beat.
  const std::optional<Takes>& kept() const { return kept_; }
  bool is_trying() const { return trial_.has_value(); }
  // The trial waits, since the sender has too little to fill larger files with.
  bool lacks_data() const { return lacks_data_; }

 private:
  enum Trial : uint8_t { one_tick, twice, half };

  FileSize end_trial(const Takes& takes, FileSize size, Duration now);
  FileSize begin_trial(FileSize size, Duration now);
  bool may_try(Trial trial, FileSize size, Duration now) const;

  Duration tick_;
  double bytes_max_;
  std::optional<Takes> kept_;
  std::optional<Trial> trial_;
  FileSize before_trial_;
  bool lacks_data_ = false;
  // By Trial. A loss counts only while the diode keeps the rate that it then had.
  std::array<std::optional<Duration>, 3> lost_at_;
  bool twice_was_close_ = false;
  double steady_bytes_per_s_ = 0;
  Duration steady_since_{};
};

}  // namespace weir
