// Where this node reaches each of the office's nodes.
//
// The settings say where a node is, and the directory does for one that they do not name. A command
// that gives a node its address also lists those that it *overrules*: the former ones, and what any
// node's settings said when it was last heard. Such an address in the settings is out of date,
// unless this node has seen it put there since. Only a majority can give a command, and it may be
// unable to meet at the old addresses.
//
// The other address is never tried: a machine that the node has left may answer there under its
// name, and two such machines could each be part of a quorum.
#pragma once

#include "base/environment.h"
#include "office/cluster/options.h"
#include "office/cluster/roster.h"

namespace weir::office {

// The record of `name` after a command that puts it where `place` says.
NodeRecord after_command(const NodeName& name, NodeRecord place, const Directory& directory,
                         const Roster& roster);

class Addresses {
 public:
  struct Entry {
    std::string in_settings;  // the peer URL, as last seen; before they name it, the directory's
    std::string outranked;    // the last command when that changed

    bool operator==(const Entry&) const = default;
  };
  struct Saved {
    static constexpr std::string_view kMagic = "WEIROADR";

    std::map<NodeName, Entry> entries;
  };

  // Blocks on the disk. Without its file, no address counts as changed.
  Addresses(Environment environment, const OfficeOptions& options);

  // The settings have been read again. False if they say the same.
  bool take_settings(const std::vector<Peer>& peers);
  // The directory's nodes, at the addresses to use. Call it after each change to either.
  std::map<NodeName, NodeRecord> nodes_of(const Directory& directory);
  // The peer URLs in the settings that are not the directory's. A node with a wrong address for the
  // board's clerk cannot tell it so, and therefore each node passes such addresses on too.
  std::map<NodeName, std::string> to_report(const Directory& directory, const Roster& roster) const;

 private:
  bool settings_count_for(const NodeName& name, const NodeRecord& record);

  Environment environment_;
  std::string path_;
  std::map<NodeName, NodeRecord> in_settings_;
  Saved saved_;
};

}  // namespace weir::office
