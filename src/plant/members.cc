#include "plant/members.h"

namespace weir {

SiteClock::Members members_of(const NodeName& self, Replica& replica) {
  const auto own = [self, &replica] {
    return SiteClock::Badge{replica.store().lineage(), replica.registers().replaced_at(self)};
  };
  const auto includes = [&replica](const NodeName& peer, const SiteClock::Badge& badge) {
    return replica.is_member(peer, badge.lineage, badge.replaced_at);
  };
  return {own, includes};
}

KnownReplacements::KnownReplacements(Environment environment, Replica& replica, std::string path)
    : replica_(replica),
      file_(environment, std::move(path), {"WEIRREPL", 2}),
      noted_(file_.load()) {
  if (noted_) replica_.log().set_knows_replacements(*noted_ <= tally());
}

uint64_t KnownReplacements::tally() const {
  uint64_t sum = 0;
  for (const auto& [name, value] : replica_.registers().addresses().values) {
    sum += value.position.value;
  }
  return sum;
}

// Only a node that is in step knows that there are no more, as after a restore of the whole plant.
void KnownReplacements::tick() {
  const uint64_t now = tally();
  if (now == noted_ || (now < noted_.value_or(UINT64_MAX) && !replica_.log().status().is_in_step()))
    return;
  noted_ = now;
  file_.save(noted_);
}

}  // namespace weir
