#include "office/cluster/access_note.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "office/cluster/access_ends.h"
#include "office/cluster/kept_access.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

// An Access with more fields, so the file can be read as either.
struct Stored {
  static constexpr std::string_view kMagic = Access::kMagic;
  static constexpr size_t kPackedFields = 3;

  uint64_t origin = 0;
  decltype(Access::tokens) tokens;
  decltype(Access::keys) keys;
  std::set<std::string> peer_urls;
  bool is_leaving = false;
};

std::set<std::string> urls_in(const Directory& directory) {
  std::set<std::string> urls;
  for (const auto& [name, node] : directory.nodes) urls.insert(node.url);
  return urls;
}

size_t count_shared(const std::set<std::string>& urls, const Directory& directory) {
  return std::ranges::count_if(urls_in(directory),
                               [&](const std::string& url) { return urls.contains(url); });
}

bool have_the_same_list(const Access& one, const Access& other) {
  return one.list_count() == other.list_count() &&
         (one.list_count() == 0 ||
          one.keys.at(Access::kListName).value == other.keys.at(Access::kListName).value);
}

}  // namespace

Result<AccessNote> AccessNote::load(FileSystem& fs, const OfficeOptions& options) {
  WEIR_ASSIGN(const std::optional<StoredState> state,
              read_state(fs, options.access_file, Stored::kMagic));
  if (!state) return AccessNote{};
  WEIR_ASSIGN(const Stored stored, state->decode<Stored>());
  return AccessNote{{stored.origin, stored.tokens, stored.keys},
                    stored.peer_urls,
                    state->version < kStateVersion,
                    stored.is_leaving};
}

Status AccessNote::save(FileSystem& fs, const OfficeOptions& options, const Access& access,
                        bool is_leaving) {
  return save_state(
      fs, options.access_file,
      Stored{access.origin, access.tokens, access.keys, urls_in(options.seed), is_leaving});
}

AccessNote::Kind AccessNote::kind_for(const Directory& directory, const Directory& seed) const {
  const Access& own = directory.access;
  const size_t shared = count_shared(peer_urls, seed);
  if (access.origin == 0 || own.origin == 0) return Kind::own;
  if (access.origin != own.origin) return Kind::foreign;
  if (access.list_count() == 0 || have_the_same_list(access, own)) return Kind::own;
  // A spare machine may join the office at the address that it had in a drill.
  if (!peer_urls.empty() && 2 * shared <= std::max(peer_urls.size(), urls_in(seed).size())) {
    return Kind::foreign;
  }
  return access.list_count() < own.list_count() ? Kind::own : Kind::of_another_list;
}

Access AccessNote::own_access_for(const Directory& directory) const {
  // A directory with a later list has all that its own earlier ones left out.
  if (access.list_count() >= directory.access.list_count()) return access;
  return without_what_was_left_out(access, list_access(directory, {}, {}));
}

Access AccessNote::revocations_for(const Directory& directory, const Directory& seed) const {
  const bool data_has_moved_here = !peer_urls.empty() && count_shared(peer_urls, directory) == 0;
  if (data_has_moved_here) return commanded_revocations_for(directory, seed);
  if (kind_for(directory, seed) == Kind::foreign) return {};
  return access.revocations_since(list_access(directory, {}, {}));
}

Access AccessNote::commanded_revocations_for(const Directory& directory,
                                             const Directory& seed) const {
  if (kind_for(directory, seed) == Kind::foreign) return {};
  const Access listed = list_access(directory, {}, {});
  return without_what_was_left_out(access, listed).revocations_since(listed);
}

Status AccessNote::check_is_not_of_a_rollback(const Directory& directory) const {
  const uint64_t origin = directory.access.origin;
  if (!is_packed || origin == 0 || access.origin == 0 || access.origin == origin) return ok();
  const Access revocations = access.revocations_since(list_access(directory, {}, {}));
  std::vector<std::string> names;
  for (const auto& [name, entry] : revocations.tokens) {
    const auto own = directory.tokens.find(name);
    if (own == directory.tokens.end() || own->second) names.push_back("the token " + name);
  }
  for (const auto& [source, entry] : revocations.keys) names.push_back("a key of " + source);
  if (names.empty()) return ok();
  return refused(
      "an earlier release has noted here that it revoked {}, and this node's data does not know of "
      "that. Remove this file, and start the node. If that was this office, during a rollback, "
      "revoke them again",
      fmt::join(names, ", "));
}

}  // namespace weir::office
