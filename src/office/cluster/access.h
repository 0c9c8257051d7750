// Who may use the office: the last change to each token, and to each source's keys.
//
// The directory's versions cannot protect these, since a restore of the whole office takes the
// version back. So each entry counts its own changes, any two copies can be merged, and each node
// keeps one copy outside its data folder. If "bob" was added (1), backed up and revoked (2), the
// restored entry loses to the revocation that any one machine remembers.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/tokens.h"

namespace weir::office {

template <class Value>
struct Counted {
  uint64_t changes = 0;
  Value value;
};

struct Access {
  static constexpr std::string_view kMagic = "WEIROACC";
  // Every office that began under release 0.1.0 has this origin.
  static constexpr uint64_t kSharedOrigin = 1;

  // Random, from the office's first start. It tells whether a machine's copy and a backup are of
  // one office. 0 until then.
  uint64_t origin = 0;
  std::map<std::string, Counted<std::optional<TokenRecord>>> tokens;  // by name; empty if revoked
  std::map<std::string, Counted<std::vector<std::string>>> keys;      // by source

  // Takes each entry that has more changes. Copies that have merged each other are equal.
  void merge(const Access& other);
  uint64_t digest() const;
};

// The entry that outranks the present one of that name.
template <class Value>
Counted<Value> next_entry(const std::map<std::string, Counted<Value>>& entries,
                          const std::string& name, Value value) {
  const auto present = entries.find(name);
  return {present == entries.end() ? 1 : present->second.changes + 1, std::move(value)};
}

}  // namespace weir::office
