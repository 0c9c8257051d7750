// Where this node reaches each of the office's nodes.
//
// A founder is where the settings say. A node that was added or replaced is where the directory
// says, since the settings may be older than that command. But only a majority can change the
// directory, and it may be unable to meet at the old addresses. So an address in the settings that
// has changed since that command counts, until the next command for that node. A command that
// this node hears of while it catches up after the change was given while it was down, so before.
//
// The other address is never tried: a machine that the node has left may answer there under its
// name, and two such machines could each be part of a quorum.
#pragma once

#include "base/environment.h"
#include "office/cluster/options.h"

namespace weir::office {

// How the audit trail begins the detail of a command that gives a node its address.
inline std::string joining_words(const NodeName& name) { return name + " joins the office at "; }

class Addresses {
 public:
  struct Entry {
    std::string
        in_settings;  // the peer URL, as last seen; before they name it, the directory's first
    std::string outranked;  // the last command when that changed; empty after the next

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
  // This node has caught up with the office, so any further command is a new one.
  void note_current(const Directory& directory);

 private:
  bool settings_count_for(const NodeName& name, const Directory& directory);
  std::string path() const { return options_.data_folder + "/addresses"; }

  Environment environment_;
  const OfficeOptions& options_;
  Saved saved_;
  bool is_current_ = false;
};

}  // namespace weir::office
