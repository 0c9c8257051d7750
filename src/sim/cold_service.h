// The office's cold store, with its outages, and the operator who confirms it.
#pragma once

#include "base/object_store.h"
#include "sim/office_node.h"

namespace weir::sim {

class ColdService {
 public:
  ColdService(Run& run, Site& site);

  // Before the node starts.
  void connect(OfficeNode& node);
  // Until `calm`, any request may fail, before or after it has taken effect, and its node may crash
  // within its next writes.
  void stir();
  void calm() { stormy_until_ = run_.now(); }
  // Whether a node may still take the store to be down.
  bool may_seem_down() const;
  // The bytes of a node's span file, or of its object if it is a stub.
  std::string span_in(const std::string& file) const;

 private:
  class Way;

  Status serve(OfficeNode& node, const char* step, absl::FunctionRef<Status()> request);

  Run& run_;
  Site& site_;
  mutable fake::Disk volume_{run_};
  Duration stormy_until_ = Duration::min();
  Duration down_until_ = Duration::min();
};

}  // namespace weir::sim
