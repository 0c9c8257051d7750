// Deletes the objects of a chain that retention has made needless, and claims those that the chain
// has from another office. It is made on the loop, and its methods block.
//
// An object is never deleted merely because no stub here names it: a peer's may. It must lie wholly
// under the log's floor, or have given way to a thinned one.
#pragma once

#include "store/cold/claims.h"
#include "store/lineage/history.h"

namespace weir::storage {

class ColdSweep {
 public:
  ColdSweep(const History& history, std::string office);

  // Gives up no earlier claim unless `is_level`: all replicas have erased what this one has.
  Status claim_inherited(bool is_level) const;
  // Of this office, and of those that an operator has released.
  Result<std::vector<ObjectName>> find_needless() const;
  // Those that nobody claims.
  Status remove(const std::vector<ObjectName>& needless) const;

 private:
  struct EraFiles {
    uint64_t lineage = 0;
    Range expired;
    Range kept;
    std::vector<std::pair<Position, std::string>> cold;  // each file's end and key
  };

  bool is_needless(const ObjectName& name) const;

  std::shared_ptr<ObjectStore> objects_;
  std::string source_;
  std::string office_;
  std::vector<EraFiles> eras_;
};

}  // namespace weir::storage
