// The real office nodes, and the operator who watches them.
#pragma once

#include "office/office.h"
#include "sim/site.h"

namespace weir::sim {

class Headquarters {
 public:
  // With `moving`, chains leave nodes that are drained or down for a few seconds. The nodes are not
  // yet started.
  Headquarters(Run& run, const std::vector<std::string>& sources, bool moving);
  ~Headquarters();

  Site& site() { return site_; }

  // To any node that runs, by upload or through its landing folder.
  void deliver(const std::string& name, const SharedBytes& bytes);
  // As a query does: asks any node where `source` is, and pins it on any of those. `done` runs only
  // if that succeeds.
  void read(const std::string& source, Callback<const Server&, const PinnedSource&> done);
  // The same on a chosen node.
  void read_on(const NodeName& node, const std::string& source,
               Callback<const Server&, const PinnedSource&> done);
  // Through any node that runs.
  void command(office::OfficeCommand command);
  // Stops the nodes whose copy of `source` differs from one that has `shown`, removes those copies,
  // and starts the nodes again.
  void remove_unshown_copies(const std::string& source, const Boundary& shown);
  void drain_or_restore_a_node();
  // As any node that runs shows it.
  std::optional<office::ChainView> chain(const std::string& source);

 private:
  class Node;

  Node* any_running();

  Run& run_;
  Site site_;
  std::vector<std::unique_ptr<Node>> nodes_;
  bool by_folder_;
};

}  // namespace weir::sim
