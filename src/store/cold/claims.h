// Says in the cold store which objects a backup needs, or an office that has not written them. No
// office deletes those. Every function blocks.
#pragma once

#include <map>
#include <set>

#include "base/object_store.h"
#include "store/cold/object_name.h"

namespace weir::storage {

struct Claim {
  std::string source;
  std::string holder;
  std::string description;  // one line, for the operator
  std::set<std::string> keys;

  // In place of the holder's last one for that source.
  Status write(ObjectStore& objects) const;
  // Adds the keys of that one.
  Status add_written(ObjectStore& objects);
};

// What is claimed of one source, by all holders.
class Claimed {
 public:
  static Result<Claimed> read(ObjectStore& objects, const std::string& source);

  // A holder's replicas may have compacted differently, so a key also claims what overlaps it.
  bool covers(const ObjectName& name) const;

 private:
  // By office, lineage and thinning: in order, each ending as far as any so far.
  std::map<std::tuple<std::string, uint64_t, uint64_t>, std::vector<Range>> ranges_;
};

// With their descriptions.
Result<std::map<std::string, std::string>> list_holders(ObjectStore& objects);
Status drop_claims_of(ObjectStore& objects, const std::string& holder);

}  // namespace weir::storage
