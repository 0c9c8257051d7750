// Gathers one chain's shards, from any turns in any order, until they make a span.
//
// Lives on the loop, and may be destroyed at any time. Shards wait in a folder that is emptied at
// each start and never synced: the carousels, or another replica, bring them again.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/runtime.h"
#include "link/format/diode_file.h"

namespace weir {

struct ReassemblerOptions {
  std::string folder;  // the reassembler's alone
  // At the bound, the span furthest ahead makes room, so that a gap's filler always lands.
  uint64_t spool_bytes_max = uint64_t{16} << 30;
  // Shards that would queue for the disk beyond this are dropped, and count as lost.
  uint64_t queue_bytes_max = 256 << 20;
};

struct ReassemblerStats {
  uint64_t partial_spans = 0;
  uint64_t spool_bytes = 0;
  uint64_t queue_bytes = 0;
  uint64_t completed_spans = 0;
  uint64_t rebuilt_shards = 0;  // from parity
  uint64_t dropped_shards = 0;  // at a bound, or for a disk error
  uint64_t failed_spans = 0;    // whose shards did not give the content hash
};

class Reassembler {
 public:
  // Takes a whole span, as yet unverified beyond its content hash, and calls `done` when it has
  // been stored or refused. Until then its packets are unwanted, and it counts against the 48 MiB
  // that may be out of the spool at once. A span of one packet counts against the queue instead.
  using Deliver = std::function<void(const SpanLabel& label, SharedBytes bytes, Task done)>;

  Reassembler(Runtime& runtime, FileSystem& fs, ReassemblerOptions options, Deliver deliver);
  ~Reassembler();

  // False if this shard, or enough of its stripe, is here. Ask the store about its range first.
  bool wants(const PacketLabel& label) const;
  // `packet` comes from `unpack`. An unwanted one is ignored.
  void add(Packet packet);

  // Drops the shards of each span that is no longer `wanted`. Call it now and then.
  void retain(const std::function<bool(const SpanLabel&)>& wanted);

  ReassemblerStats stats() const;

 private:
  struct Partial;
  using PartialPtr = std::shared_ptr<Partial>;

  bool make_room(const SpanLabel& label);
  void spool(const PartialPtr& partial, Packet packet);
  void assemble_ready();
  void assemble(Partial& partial);
  void drop(const SpanLabel& label);

  Runtime& runtime_;
  FileSystem& fs_;
  ReassemblerOptions options_;
  Deliver deliver_;
  Lane lane_;
  std::map<SpanLabel, PartialPtr> partials_;  // nearest first
  uint64_t files_made_ = 0;
  size_t spools_ = 0;
  size_t leaving_spans_ = 0;
  uint64_t leaving_bytes_ = 0;
  ReassemblerStats stats_;
  Lifetime lifetime_;
};

}  // namespace weir
