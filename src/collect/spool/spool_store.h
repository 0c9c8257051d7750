// Lines on their way to a plant, on disk. It decides what may be sent next. One thread at a time.
//
// Live values go before a backlog, yet the last line for a series and time must be saved last. So
// lines are sorted into two logs as they come. A *new* line is near the present, and later than any
// line of its key that waits. It replaces nothing, so new lines may be sent in any order. All other
// lines are *late*, and each is sent only after all that came before it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "collect/losses.h"
#include "collect/spool/record_lane.h"

namespace weir::spool {

struct Now {
  Duration steady{};
  int64_t wall_ns = 0;
};

struct Lines {
  std::string db;
  std::string text;  // sound lines, each with a canonical key, a time in nanoseconds and its end
  bool is_promised = false;
  Status outcome;  // is set by `add`
};

// In order of urgency. The first three are of new lines. A plant may refuse `old` and `late` ones
// for hours, while it takes the others.
enum class Turn : uint8_t { live, recent, old, late };
inline constexpr std::array kTurns{Turn::live, Turn::recent, Turn::old, Turn::late};

struct Request {
  Turn turn{};
  std::string db;
  std::string body;  // empty if nothing waits for this turn
  std::vector<uint64_t> parcels;
  uint64_t line_count = 0;
  bool is_last = true;
};

class SpoolStore {
 public:
  static constexpr size_t kParcelBytes = size_t{32} << 10;

  // `bytes_max` bounds the lines' text, which takes less room on the disk.
  SpoolStore(FileSystem& fs, std::string folder, uint64_t bytes_max, Losses& losses)
      : fs_(fs), folder_(std::move(folder)), bytes_max_(bytes_max), losses_(losses) {}

  // The other calls do this themselves, after the disk has failed.
  Status open();

  // Those whose outcome is ok are synced. To make room it drops the oldest lines, unless they were
  // promised. Lines that are not promised are counted if they fail.
  void add(std::span<Lines> all, Now now);

  // At least one parcel, and otherwise up to `bytes_max`.
  Result<Request> next(Turn turn, size_t bytes_max, Now now);
  // Durably, so that a restart repeats only the request that was under way.
  Status finish(const Request& request);

  uint64_t waiting_bytes() const;

 private:
  struct Lanes {
    RecordLane fresh;
    RecordLane late;
  };

  Status note_progress();
  void close();
  Result<bool> make_room(uint64_t bytes);
  Status append(std::span<Lines> all, Now now);
  bool is_new(std::string_view key, int64_t time_ns, Now now);
  void forget_times_if_idle();
  std::pair<uint64_t, uint64_t> range_of(Turn turn, Now now);

  FileSystem& fs_;
  const std::string folder_;
  const uint64_t bytes_max_;
  Losses& losses_;
  std::optional<Lanes> lanes_;
  uint64_t waited_bytes_ = 0;  // when the lanes were closed
  std::string progress_;       // what its file has, or should have
  bool is_progress_noted_ = true;
  bool has_reserve_ = false;
  uint64_t recent_from_ = 0;
  uint64_t live_from_ = 0;
  // The latest time that waits: for each hash of a key, and in all that was found at the opening.
  absl::flat_hash_map<uint32_t, int64_t> latest_ns_;
  int64_t found_latest_ns_ = INT64_MIN;
};

}  // namespace weir::spool
