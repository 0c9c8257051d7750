// Who may use the office: the last change to each token, and to each source's keys.
//
// The directory's versions cannot protect these, since a restore of the whole office takes the
// version back. So each entry counts its own changes, any two copies can be merged, and each node
// keeps one copy outside its data folder. If "bob" was added (1), backed up and revoked (2), the
// restored entry loses to the revocation that any one machine remembers.
//
// A restore on machines that remember nothing puts a list in force (kept_access.h), with a count
// far above all earlier ones. An entry below that count grants only what the list names, whenever
// it turns up. Later changes count on from there, so that no old entry outranks them.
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

  // Where `keys` has that list, whose words are "token:NAME", "key:ID" and "source:NAME", and "at:"
  // with a digest of the addresses at which it came into force. No source has this name.
  static constexpr const char* kListName = "";

  // All keys of a source have one count, so a later change of one could outrank the end of another.
  // Hence `keys` also has the fate of each key that was ever revoked or retired, under "SOURCE:ID":
  // the form in which the source may still list it, if any.
  static bool names_a_source(const std::string& name) {
    return name != kListName && name.find(':') == std::string::npos;
  }
  // The fates that change with a source's keys. Unless `with_fates`, it only lifts their ends.
  decltype(keys) fates_after(const std::string& source, const std::vector<std::string>& before,
                             const std::vector<std::string>& after) const;

  // A list ends what it leaves out, and so hides what a command had ended before it. Nor did 0.4.0
  // note fates. So `keys` also has each such end (access_ends.h), under these names, with the count
  // that its token's or source's entry then had. They have no value, since 0.4.0 would erase it.
  enum class KeyEvent : char { revoked = '-', retired = '@', added_again = '+' };
  static std::string end_of_token(const std::string& name) { return ':' + name; }
  static std::string event_of_key(const std::string& source, const std::string& key,
                                  KeyEvent event);
  // The count of that end. 0 if there is none, or the key has been added again since.
  uint64_t ended_at(const std::string& source, const std::string& key, KeyEvent end) const;
  // By its fate or its end, for an entry of the source with that count.
  bool bars_key(const std::string& source, uint64_t changes, const std::string& key) const;

  // Whether the list has the last word on an entry with that count, and lacks `word`.
  bool leaves_out(const std::string& word, uint64_t changes) const;
  // 0 without a list.
  uint64_t list_count() const;
  // The same for two that have one list. 0 without a list.
  uint64_t list_digest() const;
  // A count for a new list.
  uint64_t count_above_all() const;
  // For new changes.
  void raise_counts_to(uint64_t count);
  // Takes each entry that has more changes. Copies that have merged each other are equal.
  void merge(const Access& other);
  // What has been revoked or replaced here since `earlier`, as changes to that. They grant nothing.
  Access revocations_since(const Access& earlier) const;
  // Notes the tokens whose time has passed. Such an entry keeps its count, and wins by being
  // shorter.
  Access expiries_at(int64_t wall_ns) const;
  uint64_t digest() const;
};

// The first 16 digits, as `weir source revoke-key` takes them.
std::string key_id(const std::string& key);

// The entry that outranks the present one of that name.
template <class Value>
Counted<Value> next_entry(const std::map<std::string, Counted<Value>>& entries,
                          const std::string& name, Value value) {
  const auto present = entries.find(name);
  return {present == entries.end() ? 1 : present->second.changes + 1, std::move(value)};
}

}  // namespace weir::office
