// Where this node reaches each of the office's nodes.
//
// A founder is where the settings say. A node that was added or replaced is where the directory
// says, since the settings may be older than that command. But only a majority can change the
// directory, and it may be unable to meet at the old addresses. So an address in the settings that
// has changed since that command is a second choice, until the directory has another for the node.
// Either may be wrong. So the directory's is tried first, and the two take turns while the node is
// silent.
#pragma once

#include "base/environment.h"
#include "office/cluster/options.h"
#include "office/cluster/roster.h"

namespace weir::office {

class Addresses {
 public:
  struct Entry {
    std::string
        in_settings;  // the peer URL, as last seen; before they name it, the directory's first
    std::string outranked;  // the directory's when that changed; empty once it has moved on

    bool operator==(const Entry&) const = default;
  };
  struct Saved {
    static constexpr std::string_view kMagic = "WEIROADR";

    std::map<NodeName, Entry> entries;
  };

  // Blocks on the disk. Without its file, no address counts as changed. `options` must outlive it.
  Addresses(Environment environment, const OfficeOptions& options);

  // The directory's nodes, at the addresses to use. Call it with each new directory.
  std::map<NodeName, NodeRecord> nodes_of(const Directory& directory);
  // Call it every tick. Says whether `nodes_of` now gives another address for a silent node.
  bool try_others(const Roster& roster);

 private:
  struct Turn {
    bool of_settings = false;
    Duration since{};
  };

  bool note_settings(const NodeName& name, const NodeRecord& record);
  bool settings_count_for(const NodeName& name, const Directory& directory);
  std::string path() const { return options_.data_folder + "/addresses"; }

  Environment environment_;
  const OfficeOptions& options_;
  Saved saved_;
  std::map<NodeName, Turn> turns_;  // of the other nodes that have two addresses
};

}  // namespace weir::office
