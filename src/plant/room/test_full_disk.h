// A Substation whose disks can be filled, and whose files can rot.
#pragma once

#include "plant/test_substation.h"
#include "store/disk/span_file.h"

namespace weir::test_substation {

// Its window is about 22 s long.
class FullDisk : public Substation {
 protected:
  FullDisk() { headroom_bytes_max = 20'000; }

  // Another program takes the room.
  static void fill(Node& node, uint64_t free_bytes = 0) {
    fake::Disk& disk = node.machine.disk;
    ASSERT_EQ(publish_file(disk, "/data/other", std::string(1 << 20, 'x')), ok());
    disk.faults.capacity_bytes = disk.used_bytes() + free_bytes;
  }
  static void cramp(Node& node) {
    node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes() * 21 / 20;
  }
  static Position floor_of(const Node& node) { return store_of(node).floor().position; }

  // How a query's read of the series from `first`, and the times from `from_ns`, ends.
  Status read_guarded(Node& node, int64_t from_ns = 0, SeriesId first = 0) {
    const SnapshotPtr history = node.plant->dropped().guard(snapshot(node)).value();
    Selection selection = everything(*history);
    selection.from_ns = from_ns;
    std::erase_if(selection.series, [&](SeriesId id) { return id < first; });
    const std::unique_ptr<Scan> scan = history->scan(selection, {.positions = true});
    for (Rows rows;;) {
      WEIR_ASSIGN(const bool more, scan->next(rows));
      if (!more) return ok();
    }
  }

  // No peer is waited for, and `write_for` stamps its samples before 20.
  void expect_only_lost_rows_refused(Node& node) {
    EXPECT_TRUE(absl::IsFailedPrecondition(read_guarded(node))) << read_guarded(node);
    EXPECT_EQ(read_guarded(node, 20), ok());
  }

  // Flips `bits` that are spread evenly over the file.
  static void rot(Node& node, Range range, uint64_t bits = 1) {
    for (const auto& [path, bytes] : node.machine.disk.image()) {
      const auto name = storage::SpanFileName::parse(path.substr(path.rfind('/') + 1));
      for (uint64_t bit = 1; name && name->range == range && bit <= bits; ++bit) {
        node.machine.disk.flip_bit(path, 8 * bytes.size() * bit / (bits + 1));
      }
    }
    store_of(node).suspect(range);
  }
};

}  // namespace weir::test_substation
