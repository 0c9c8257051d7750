// How the node that took an export of an ended history passes it to a replica.
#pragma once

#include "base/tagged.h"
#include "link/format/diode_file.h"

namespace weir::office {

// An exported file, for one replica's earlier eras (lineage/old_import.h). It goes through Calls.
struct OldExport {
  static constexpr uint8_t kId = 1;
  struct Reply {
    bool is_ended = false;         // it is proved to be of a history that a ruling has ended
    bool has_gaps = false;         // some earlier era lacks something
    bool lacks_some = false;       // of the spans that end in this file
    bool leaves_some_out = false;  // no earlier era has a place for them, nor has the pool got them
    bool was_discarded = false;    // an operator has had some of them deleted for good
  };

  std::string source;
  Manifest manifest;
  std::vector<Packet> packets;  // none, to ask only
};

}  // namespace weir::office
