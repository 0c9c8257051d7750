#include "office/cluster/kinship.h"

#include <algorithm>

namespace weir::office {
namespace {

// Every office that began under release 0.1.0 has this origin.
constexpr uint64_t kSharedOrigin = 1;

bool share_a_key(const Directory& one, const Directory& other) {
  return std::ranges::any_of(one.sources, [&](const auto& source) {
    const auto theirs = other.sources.find(source.first);
    return theirs != other.sources.end() &&
           std::ranges::find_first_of(source.second.keys, theirs->second.keys) !=
               source.second.keys.end();
  });
}

}  // namespace

bool are_of_one_office(const Directory& one, const Directory& other) {
  const bool both_audited = !one.audit.empty() && !other.audit.empty();
  // Release 0.2.0 gave an office a new origin when it was restored on new machines.
  if (both_audited && one.audit.front() == other.audit.front()) return true;
  if (one.access.origin != other.access.origin) return false;
  if (one.access.origin != kSharedOrigin) return true;
  return !both_audited && (one.sources.empty() || other.sources.empty() || share_a_key(one, other));
}

bool descends_from(const Directory& later, const Directory& earlier) {
  return later.version > earlier.version && are_of_one_office(later, earlier) &&
         std::ranges::mismatch(later.audit, earlier.audit).in2 == earlier.audit.end();
}

}  // namespace weir::office
