// Builds hours of a plant's history in minutes: through the real log and store, on the real disk,
// under a virtual clock. Real nodes can then start on the folder.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "link/plan/budget.h"
#include "span/model.h"

namespace weir {

struct HistoryOptions {
  std::string source;
  // The data folders of the plant's nodes, missing or empty. They share their spans by hard links.
  std::vector<std::string> folders;
  Budget budget;         // for the length of ticks and seals
  Duration retention{};  // the log puts it in force, and the nodes expire by it once they run
  int64_t start_ns = 0;  // wall time
  Duration length{};
  // Whether the sender believes that all of it left on time, as after a blind outage. If not, it
  // is a backlog, as after a stalled outbox.
  bool sent = true;
  size_t threads = 4;

  std::vector<SeriesName> series;  // by id, in one db
  // Appends what is written in [from_ns, to_ns). Called from several threads at once.
  std::function<void(int64_t from_ns, int64_t to_ns, Rows& rows)> generate;
  std::function<void(Duration built)> progress = [](Duration) {};
};

struct HistorySummary {
  Position last;
  uint64_t row_count = 0;
  uint64_t stored_bytes = 0;
};

Result<HistorySummary> build_history(const HistoryOptions& options);

}  // namespace weir
