// How the node that took a file passes its packets to a replica. Any holder of the chain may have
// them, so they need no placement version.
#pragma once

#include "base/tagged.h"
#include "link/format/diode_file.h"

namespace weir::office {

inline constexpr std::string_view kLiveChannel = "office-live";
inline constexpr std::string_view kBulkChannel = "office-bulk";
inline constexpr std::string_view kBulkReceiptChannel = "office-bulk-receipts";

// Which history of which source some verified packets are of.
struct Origin {
  std::string source;
  uint64_t epoch = 0;  // the id of the sender's newest
  Landmark head;       // of the file that they came in

  bool operator==(const Origin&) const = default;
};

// A file's manifest, less its packet labels, and the live packets that the replica lacks. It has no
// receipt.
struct LiveDelivery {
  Origin origin;
  std::vector<Packet> packets;
  Manifest manifest;
  uint64_t file_bytes = 0;
  bool waited = false;  // in a pile, so that more old files may follow
};

// The packets' bytes follow this record in its message. So the sender's lane can add them and the
// replica's lane can read them, and neither loop copies them.
struct BulkDelivery {
  uint64_t id = 0;  // random
  Origin origin;
  std::vector<PacketLabel> labels;
  // Only to the sender's own replica, which hands them back with each shard that the packets give.
  uint64_t tags = 0;
};

// With no refusal, the packets are on the replica's disk, or of no use to it.
struct BulkReceipt {
  uint64_t id = 0;
  std::optional<std::string> refusal;  // why it cannot take them now
  // It could not keep them all. Later packets may still fit, or make room, so they should not wait.
  bool no_room = false;
};

// An exported file, for one replica's earlier eras (lineage/old_import.h). It goes through Calls.
struct OldExport {
  static constexpr uint8_t kId = 1;
  struct Reply {
    bool is_ended = false;  // it is proved to be of a history that a ruling has ended
    bool has_gaps = false;  // some earlier era lacks something
    // Of the spans that end in this file.
    bool lacks_some = false;
    bool leaves_some_out = false;  // since no earlier era has a place for them
  };

  std::string source;
  Manifest manifest;
  std::vector<Packet> packets;  // none, to ask only
};

// A span that goes on in the next file is asked for there, which may be in a later import.
inline bool ends_its_span(const Term& term) {
  return term.stripe + 1 >= term.span.stripes() && term.shard + 1 >= term.span.data_shards;
}

}  // namespace weir::office
