// How a stand-in diode misbehaves. docs/start/demo.md explains each key.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>

#include "base/status.h"

namespace weir {

enum class DiodeMode : uint8_t {
  pass,
  blackhole,  // takes files and loses them
  stall,      // takes none
  queue,      // takes files, holds up to `queue_mb` of them and loses the rest
};

// For a cap or a limit, zero means none.
struct DiodeFaults {
  DiodeMode mode = DiodeMode::pass;
  uint64_t seed = 0;

  // Shares of files, 0 to 1.
  double drop = 0;
  double truncate = 0;
  double corrupt = 0;
  double duplicate = 0;
  double reorder = 0;
  double burst = 1;  // the mean length of a run of dropped files; 1 is independent loss

  double delay_ms = 0;
  double mbit = 0;
  double files_per_s = 0;
  double queue_mb = 1000;
  // With a buffer, the caps hold nothing back: every file is taken, and lost if it does not fit.
  double buffer_mb = 0;
  double file_mb = 0;   // larger files are lost
  bool rename = false;  // files arrive under random names

  // These two ends are the business of whoever moves files in and out of a Diode.
  double scan_s = 0;             // how often the inbox is read; zero is at once
  bool two_scans = false;        // a file is taken only by the second scan that finds it
  bool never_delete = false;     // taken files stay in the inbox
  double slow_write_ms = 0;      // files grow under their final name for this long
  bool full_size_first = false;  // and are given their size before their bytes
};

// `faults` with the keys of `changes` replaced. An unknown key or a bad value is `invalid`.
Result<DiodeFaults> change_faults(DiodeFaults faults, const boost::json::object& changes);

boost::json::object to_json(const DiodeFaults& faults);

}  // namespace weir
