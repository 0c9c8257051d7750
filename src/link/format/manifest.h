// What a diode file says about its plant and its packets (docs/internals/formats/diode-file.md).
// All is signed. These structs are shipped through base/tagged.h, so their field order is the
// format.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/alarm.h"
#include "base/hash.h"
#include "link/format/slice.h"

namespace weir {

inline constexpr uint64_t kSpanBytesMax = uint64_t{1} << 30;
inline constexpr uint32_t kShardBytesMax = 1 << 20;
inline constexpr uint32_t kDataShardsMax = 32;
inline constexpr uint32_t kShardsMax = 128;  // of one stripe, parity included
inline constexpr uint64_t kStripesMax = 1 << 16;
inline constexpr size_t kTermsMax = 8;  // of one packet
// About 34 bytes each. The first that a restored plant opened says just where it parted.
inline constexpr size_t kEpochsListed = 256;
inline constexpr size_t kLandmarksMax = 128;  // two for each bit of a position

// One span's bytes, and how they are cut: into stripes of `data_shards` shards each, the last
// padded with zeros. This release writes only stripes of one shard.
struct SpanLabel {
  Range range;
  SpanKind kind = SpanKind::live;
  uint64_t last_hash = 0;  // of the boundary at `range.last`
  uint64_t size_bytes = 0;
  uint64_t fingerprint = 0;  // Span::fingerprint
  uint32_t data_shards = 1;
  uint32_t shard_bytes = 0;

  uint64_t stripe_bytes() const { return uint64_t{data_shards} * shard_bytes; }
  uint64_t stripes() const { return (size_bytes + stripe_bytes() - 1) / stripe_bytes(); }
  auto operator<=>(const SpanLabel&) const = default;
};

// Names one shard, of `span.shard_bytes` bytes. A small live span is its own only shard.
struct Term {
  SpanLabel span;
  uint32_t stripe = 0;
  uint32_t shard = 0;  // parity from `span.data_shards` up

  // Whether the numbers are within the limits above, and agree with each other.
  bool well_formed() const;
  bool is_parity() const { return shard >= span.data_shards; }
  auto operator<=>(const Term&) const = default;
};

// A sealed span crosses the link as slices, and a live span as packets of one term. Releases up to
// 0.4 export sealed spans as terms too. Only files of plants up to release 0.3 have parity, or the
// XOR of several terms' shards, and no such packet is used.
struct PacketLabel {
  static constexpr size_t kPackedFields = 2;

  std::vector<Term> terms;
  Digest hash{};               // packet_hash.h
  std::optional<Slice> slice;  // in place of any terms

  bool well_formed() const;
  uint32_t size_bytes() const;
  SpanKind kind() const { return slice ? SpanKind::sealed : terms.front().span.kind; }
  bool is_whole_span() const;
  bool operator==(const PacketLabel&) const = default;
};

enum class Standing : uint8_t {
  leading,
  no_quorum,  // only the times, the counter and `health` mean anything
  exported,   // made by `weir export`: only the history and the packets mean anything
};

struct SealSum {
  Range range;
  uint64_t row_checksum = 0;

  bool operator==(const SealSum&) const = default;
};

// An outage of at most `outage` heals within `catch_up`.
struct CatchUpStep {
  Duration outage{};
  Duration catch_up{};

  bool operator==(const CatchUpStep&) const = default;
};

// What the sender achieves at the data rate that it sees, on the link that it finds.
struct KeptBudget {
  static constexpr size_t kPackedFields = 11;

  double loss = 0;
  double burst = 0;
  Duration outage{};
  Duration catch_up{};  // a gap that outlasts this, while files arrive, is overdue
  Duration catch_up_wanted{};
  Duration tick{};     // between files, when there is anything to send
  Duration pick_up{};  // how long files are seen to wait for the diode
  uint64_t link_bytes_per_s = 0;
  uint64_t used_bytes_per_s = 0;
  std::vector<CatchUpStep> steps;  // shortest first
  // From plants up to release 0.3: how far back each carousel reaches, and how long its pass takes.
  std::vector<CatchUpStep> passes;
  bool fastest = false;  // see Budget::fastest

  // Whether it is of a plant that sends the window code.
  bool mixes() const { return passes.empty() && !steps.empty(); }
  // What people are told that the longest outage takes.
  Duration stated_catch_up() const { return mixes() ? catch_up_after(outage) : catch_up; }
  // How long after a blind outage of this length the office should be current, if the link loses
  // no more than planned. Never more than `catch_up`, which also allows for a failover.
  Duration catch_up_after(Duration outage_length) const;
  // What to expect, where that is a promise: the pass of the smallest carousel that has it all.
  std::optional<Duration> pass_after(Duration outage_length) const;
  // Whether the catch-up will take about that long. One that a smaller carousel may finish, or that
  // has only a small part of its carousel, ends at a moment that depends on the lanes' places.
  bool foresees(Duration outage_length) const;
  bool operator==(const KeptBudget&) const = default;
};

// The alarm of a plant whose link has no room to repeat its data.
inline constexpr std::string_view kLinkTooSmall = "link_too_small";

// About 35 bytes in each file.
struct PlantNodeFacts {
  std::string name;
  std::string version;  // empty while the node is not heard
  uint64_t disk_free_mib = 0;
  uint64_t disk_total_mib = 0;
  uint32_t certificate_end_day = 0;  // since 1970, of the first to end; 0 without TLS
  uint64_t refused_logins = 0;       // since its start

  std::optional<int64_t> certificate_end_ns() const;
  bool operator==(const PlantNodeFacts&) const = default;
};

struct PlantHealth {
  std::string version;
  std::string node;  // that wrote the file
  uint32_t node_count = 0;
  std::vector<std::string> nodes_down;
  uint64_t disk_free_bytes = 0;
  uint64_t disk_total_bytes = 0;
  uint64_t refused_writes = 0;  // requests and lines, since this node started
  uint64_t refused_lines = 0;
  uint64_t unsent_bytes = 0;
  uint64_t evicted_spans = 0;  // dropped for lack of disk while the link still needed them
  Duration retention{};        // a span is kept this long after it was written; zero is for ever
  std::vector<Alarm> alarms;
  // How far the leader's wall times are ahead of one that two of the plant's clocks have reached.
  // Release 0.4.0 does not say.
  std::optional<Duration> stamp_lead;
  // From release 0.5.0 on.
  std::vector<PlantNodeFacts> nodes;
  bool upgrade_unfinished = false;

  static constexpr size_t kPackedFields = 12;
  static constexpr Duration kUnknownLead = Duration::max();  // it knows no second clock

  bool operator==(const PlantHealth&) const = default;
};

inline constexpr uint32_t kLinksMax = 4;  // diodes of one plant

// Any diode takes a file of this size: it is the least `link.file_max`.
inline constexpr uint64_t kSmallFileBytes = 256'000;

// For the office to tell why files are lost. All zero from a plant of the first release.
struct OutboxFacts {
  uint64_t bytes_before = 0;  // of this node's earlier files, which gives the size of lost ones
  Duration remove_after{};    // the setting; zero where the diode deletes

  bool operator==(const OutboxFacts&) const = default;
};

struct Manifest {
  static constexpr size_t kPackedFields = 17;

  Standing standing = Standing::leading;
  uint64_t lineage = 0;       // 0 before the first span
  std::vector<Epoch> epochs;  // the last few up to `head`, oldest first

  // A node draws a new session whenever its standing changes, and counts its files from 1.
  uint64_t session = 0;
  uint64_t counter = 0;
  // All that was saved before this moment lies at or before `head`. It is when the file's tick
  // began to close, so it stands still while a leader cannot commit.
  Duration log_time{};
  int64_t wall_ns = 0;

  Boundary head;                    // the end of the newest span
  std::vector<Landmark> landmarks;  // earlier ends, newest first, ever further apart
  // What follows this position is sent again unasked, or is still to be sent for the first time.
  Position sending_after;
  std::vector<Range> resending;  // older ranges that an operator has asked for
  Boundary kept_after;           // the plant has nothing up to here any more

  std::vector<SealSum> seals;  // the newest few
  KeptBudget budget;
  PlantHealth health;
  OutboxFacts outbox;
  std::vector<PacketLabel> packets;  // live ones first; a file with none is a heartbeat
  uint32_t link = 0;                 // which of the plant's diodes the file was written for, from 0
  uint32_t links = 0;                // how many it has; 0 means one
  // From version 3 on, `packets` is written in the file's contents, which follow the signed head.
  Digest contents_hash{};
  // What lies between this and `sending_after` is still sent, once in each `tail_turn`.
  std::optional<Position> tail_after;
  Duration tail_turn{};

  // Whether all of `gap` will cross again without anyone's help.
  bool still_sends(Range gap) const;
  bool operator==(const Manifest&) const = default;
};

}  // namespace weir
