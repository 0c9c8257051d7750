// How a plant node shares its disk between history, back-fills and live data. On the loop.
//
// A file can be dropped to make room only once the link has finished with it. So the files that are
// held may fill two thirds of what the store could have, and beyond that only live data is taken.
// A back-fill waits sooner if live data would need the rest before the oldest of them may go.
//
// The last of the disk is a reserve, of 1 GiB on all but small disks:
//
//     under all of it      the oldest files go, if the link is done with them
//     under a half         back-fills wait
//     under a quarter      all writes wait, so that elections, ticks and reads can go on
//     under an eighth      the Headroom is given back
#pragma once

#include <deque>
#include <map>

#include "plant/room/headroom.h"
#include "plant/room/held_files.h"
#include "store/plant_store.h"

namespace weir {

class DiskRoom {
 public:
  // Blocks on the disk. `folder` is the node's data folder.
  DiskRoom(Environment environment, const PlantStore& store, const Budget& budget,
           const std::string& folder, uint64_t headroom_bytes_max);

  // As HeldFiles::note and HeldFiles::update.
  void note_tick(const ClosedTick& tick) { held_.note(tick); }
  void measure(Duration log_time, Position carried);
  bool is_young(Duration made, Duration now) const { return held_.is_young(made, now); }
  // How much of the oldest history should go.
  uint64_t bytes_to_free() const;
  // What the node's files and its log can take together before any must go. Unlike the free space,
  // it does not swing with the log, so nodes can be compared by it. Empty until files have gone.
  std::optional<uint64_t> capacity_bytes() const { return capacity_bytes_; }

  // A file that has been dropped frees its room only once no reader has it.
  void note_dropped(const SpanPtr& file);

  // Whether the disk is fuller than this node's own writes would make it.
  bool is_exhausted() const;
  bool fits_write(uint64_t entry_bytes) const;
  bool fits_back_fill(uint64_t entry_bytes) const;
  // Whether `kept_bytes`, or a tenth of the room if that is less, would be left for other writers.
  bool fits_beside(uint64_t entry_bytes, uint64_t kept_bytes) const;
  // Each counts an entry until the store's view of the disk has caught up with it: one that this
  // node has let in, and one from any node that has been saved.
  void note_back_fill(uint64_t entry_bytes) { back_fills_.add(runtime_.now(), entry_bytes); }
  void note_saved(uint64_t entry_bytes) { saved_.add(runtime_.now(), entry_bytes); }

 private:
  // Sizes that count for a while.
  struct Window {
    void add(Duration at, uint64_t size);
    void drop_before(Duration time);

    std::deque<std::pair<Duration, uint64_t>> items;
    uint64_t bytes = 0;
  };

  struct Dropped {
    std::weak_ptr<const Span> file;
    uint64_t bytes = 0;
    Duration held_at{};  // when a reader was last seen to have it
  };

  // What is measured as free, but is spoken for.
  uint64_t owed_bytes(const StoreStats& stats) const;
  void measure_capacity();

  Runtime& runtime_;
  FileSystem& fs_;
  std::string folder_;
  const PlantStore& store_;
  Headroom headroom_;
  HeldFiles held_;
  Window back_fills_;                    // by this node's clock
  std::map<Position, Dropped> dropped_;  // by their ends
  Window saved_;                         // by this node's clock
  std::optional<uint64_t> capacity_bytes_;
  bool is_measuring_capacity_ = false;
  Lifetime lifetime_;
};

}  // namespace weir
