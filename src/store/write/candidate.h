// The checks that a span passes, on a lane, before an era sees it. All of them block.
#pragma once

#include "store/common/catalog.h"
#include "store/disk/segment_folder.h"

namespace weir::storage {

// A span that is sound, and has yet to be judged by the receiver rule.
struct Candidate {
  // What the checks need to know of the store.
  struct Setting {
    std::string source;
    std::shared_ptr<const Catalog> catalog;
    std::shared_ptr<const IdMap> known;  // as for `read_arrival`
    Position applied;
  };

  static Result<Candidate> examine(const Result<SpanPtr>& opened, const Setting& setting);
  // The same for a draft, which may be a peer's stub. That peer has checked the object, so the cold
  // store is read only for `inner`, and only `with_inner`.
  static Result<Candidate> examine(const Draft& draft, const SegmentFolder& folder,
                                   const Setting& setting, bool with_inner);
  // Makes a sealed span a durable file.
  Result<Stored> publish(SegmentFolder& folder) const;

  Arrival arrival;
  std::vector<Boundary> inner;
  bool lacks_inner = false;
  std::optional<Draft> draft;  // if the span is on the disk already
};

// Decodes `merged`, and compares it with the `parts` whose place it is to take (span/copy_check.h).
// Besides the rows that those lack, it may lack rows whose checksum is `newly_expired`.
Status check_merger(const Span& merged, std::span<const SpanPtr> parts, const Catalog& catalog,
                    const IdMap& ids, uint64_t newly_expired = 0);

// The same for a file that another node has merged and decoded. Its names cost far more than the
// rest. Unless `all_names`, they are compared only if the store might learn a series from them.
Result<Range> check_copied_merger(const Draft& merged, std::span<const SpanPtr> parts,
                                  const Catalog& catalog, const IdMap& ids, bool all_names);

}  // namespace weir::storage
