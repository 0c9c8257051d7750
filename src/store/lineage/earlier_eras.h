// Spans that a plant exported before a break ended its history. They may fill a gap or mend a file
// in an earlier era, but a clone's spans have the same positions. So a span is taken only on proof.
//
// Hashes run. If an era has one boundary of the exporting plant, then all that this plant has up to
// there is the era's history too.
#pragma once

#include "store/lineage/history.h"

namespace weir::storage {

// By earlier era: the plant position up to which an export is proved to be of its history.
using Proof = std::vector<Position>;

// What the earlier eras make of one span of an export.
enum class Fit : uint8_t {
  stored,
  wanted,  // if it is of their history
  foreign,
};

// For a lane: looks the exporting plant's boundaries up in the files of the earlier eras.
absl::AnyInvocable<Proof(std::vector<Landmark>)> prover_for(const History& history,
                                                            uint64_t lineage);
Fit fit_of(const History& history, const Proof& proof, Range range, SpanKind kind);
// The earlier era that wants this span, and is proved to have its history.
SpanIngester* proved_taker_of(const History& history, const Proof& proof, Range range,
                              SpanKind kind);

}  // namespace weir::storage
