// What an operator declares of two histories. Their files cannot show which came first, since
// either plant's clock may be wrong, and either's files may have waited on the way.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "store/common/lineage_break.h"

namespace weir::office {

// How another history stands to the one that the chain has.
enum class Order : uint8_t {
  after,   // its plant began once the chain's had stopped
  beside,  // the two plants ran side by side
  before,  // it is the older one, and its files came late
};

struct DeclaredOrder {
  std::optional<Order> order;
  // Only with `beside`: the chain's plant had stopped by this time of the other plant's clock.
  std::optional<int64_t> until_ns;

  // From the arguments `order` and `until`, each of which may be missing or empty.
  static Result<DeclaredOrder> parse(const std::string& order, const std::string& until);

  // What a pending break keeps as its seam, for `seam_as_declared`.
  SeamBounds pending_seam() const;
};

// The seam of a history that had come to `head` at the ruling. `usual` is the one that it would
// have if it had begun after the other.
SeamBounds seam_as_declared(const SeamBounds& pending, const SeamBounds& usual, Position head);

}  // namespace weir::office
