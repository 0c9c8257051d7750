// The second copy of a chain's newest rows, on a replica that is far behind.
//
// A point advances only once two disks have it. If a single replica is current, new rows would thus
// wait until another has copied the whole history. So that other one also copies all that follows
// the board's point, syncs it beside its store, and reports it as not whole. It drops that tail
// once its store has come as far. Should the current replica be lost first, the store takes the
// tail's spans when it gets there.
#pragma once

#include <deque>

#include "board/report.h"
#include "office/cluster/calls.h"
#include "office/replica/tail_log.h"
#include "store/office_store.h"

namespace weir::office {

// To a replica that has the board's point: the spans that end after `after`, from `offset` bytes
// into the first.
struct TailFetch {
  static constexpr uint8_t kId = 40;
  struct Reply {
    uint64_t shown_offset = 0;  // from the spans' positions to shown ones
    std::vector<std::string> spans;
    // If not 0, `spans` is only a piece of the span with this fingerprint, and more follows.
    uint64_t unfinished = 0;
  };

  std::string source;
  uint64_t ruling = 0;
  Position after;  // shown
  uint64_t offset = 0;
  uint64_t fingerprint = 0;  // of the span that `offset` is in
};

// Lives on the loop, and may be destroyed at any time.
class Tail {
 public:
  struct Disk {
    std::shared_ptr<TailLog> log;
    std::vector<TailLog::Entry> entries;
  };
  // Blocks. A tail that cannot be read counts as none.
  static Disk load(FileSystem& fs, const std::string& folder);
  static void answer(Runtime& runtime, const OfficeStore& store, const TailFetch& fetch,
                     Calls::Respond<TailFetch> respond);

  // `changed` runs when it has synced more.
  Tail(Runtime& runtime, Calls& calls, OfficeStore& store, Disk disk, std::function<void()> changed)
      : runtime_(runtime),
        calls_(calls),
        store_(store),
        log_(std::move(disk.log)),
        entries_(disk.entries.begin(), disk.entries.end()),
        changed_(std::move(changed)) {}

  // Call these every tick, with the chain of the latest board. The replica has its ruling.
  // `peer` is the only other one that has the point.
  void copy(const board::Chain& chain, const NodeName& peer);
  // `is_last` says that no peer has more than the store.
  void tend(const board::Chain& chain, bool is_last);

  // Empty unless it has all from the chain's point on.
  std::optional<board::Report> report(const board::Chain& chain) const;
  bool is_empty() const { return entries_.empty(); }

 private:
  // The spans that follow one another from `base`, which are the last entries.
  struct Run {
    uint64_t ruling = 0;
    board::Point base;
    size_t length = 0;
  };

  const board::Point& tip() const { return run_->length == 0 ? run_->base : entries_.back().last; }
  bool leads_through(const board::Chain& chain) const;
  std::optional<uint64_t> hash_at(Position position) const;
  void fetch(const NodeName& peer, std::string begun, uint64_t fingerprint);
  void keep(const NodeName& peer, TailFetch::Reply reply);
  void feed_store(size_t index);
  void fail(const Status& why);

  Runtime& runtime_;
  Calls& calls_;
  OfficeStore& store_;
  std::shared_ptr<TailLog> log_;  // on its lane
  std::deque<TailLog::Entry> entries_;
  std::function<void()> changed_;
  std::optional<Run> run_;
  bool is_busy_ = false;
  Duration rests_until_ = Duration::min();
  Duration wanted_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office
