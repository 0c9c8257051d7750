// Chooses between a peer's address in this node's config, and the one that `weir replace` gave.
//
// The later of the two counts. So the node notes, in the file `addresses`, what its config said
// when it learned of each replacement. A config that has changed since is the operator's later
// word: the plant has moved, or this is a copy of it, which must not call the machines of the
// original.
#pragma once

#include <map>

#include "base/ordinal.h"
#include "plant/note_file.h"

namespace weir {

class PeerAddresses {
 public:
  // Blocks on the disk. `configured` has each node's peer URL.
  PeerAddresses(Environment environment, std::string path,
                std::map<NodeName, std::string> configured);

  // The entry at `position` has put `node` at `url`. Tells the transport, if that counts.
  void replaced(const NodeName& node, Position position, const std::string& url);
  // A peer that knows of the same replacement calls `node` at `url`. If the config says the same,
  // it is the later word.
  void confirmed(const NodeName& node, const std::string& url);
  const std::map<NodeName, std::string>& in_use() const { return in_use_; }
  // Empty for a name that is no node's.
  std::string url_of(const NodeName& node) const;

 private:
  struct Learned {
    Position position;
    std::string configured_url;
  };

  Environment environment_;
  NoteFile<std::map<NodeName, Learned>> file_;
  std::map<NodeName, std::string> configured_;
  std::map<NodeName, std::string> in_use_;
  std::map<NodeName, Learned> learned_;
};

}  // namespace weir
