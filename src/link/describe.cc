#include "link/describe.h"

#include "link/resend_code.h"

namespace weir {
namespace {

// About 12 bytes each. After a restore, the office needs one that both histories share.
constexpr size_t kEpochsListed = 256;

}  // namespace

Manifest describe(const Store& store) {
  const std::vector<Epoch>& epochs = store.epochs();
  return {.lineage = store.lineage(),
          .epochs = {epochs.end() - std::min(epochs.size(), kEpochsListed), epochs.end()},
          .head = store.applied(),
          .sending_after = store.applied().position,
          .kept_after = store.floor()};
}

Result<Range> range_asked(const Store& store, std::string_view code) {
  WEIR_ASSIGN(const Range asked, parse_resend_code(store.source(), store.lineage(), code));
  const Range kept{std::max(asked.after, store.floor().position),
                   std::min(asked.last, store.applied().position)};
  if (kept.after >= kept.last) {
    return not_found("the code asks for positions {} to {}, but this plant has only {} to {}",
                     asked.after + 1, asked.last, store.floor().position + 1,
                     store.applied().position);
  }
  // A span crosses whole.
  const SpanPtr last = store.spans_after(kept.last - 1, 1).front();
  return Range{kept.after, last->header().last.position};
}

}  // namespace weir
