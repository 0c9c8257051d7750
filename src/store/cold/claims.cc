#include "store/cold/claims.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/hash.h"

namespace weir::storage {
namespace {

constexpr const char* kPrefix = "claims/";
constexpr size_t kSumDigits = 16;
constexpr uint64_t kDescriptionBytesMax = 500;

std::string key_of(const std::string& source, const std::string& holder) {
  return fmt::format("{}{}~{}", kPrefix, source, holder);
}

std::string holder_in(const std::string& key) { return key.substr(key.find('~') + 1); }

std::string with_checksum(std::string_view text) {
  return fmt::format("{}{:016x}", text, checksum(text));
}

// One that is being replaced may be read short, which its checksum shows.
Result<std::vector<std::string>> keys_in(ObjectStore& objects, const ObjectInfo& claim) {
  WEIR_ASSIGN(const std::string text, objects.get(claim));
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  if (lines.size() < 2 || text != with_checksum(text.substr(0, text.size() - kSumDigits))) {
    return unavailable("{} is damaged, or is being written", claim.key);
  }
  return std::vector(lines.begin() + 1, lines.end() - 1);
}

}  // namespace

Status Claim::write(ObjectStore& objects) const {
  if (keys.empty()) return objects.remove(key_of(source, holder));
  return objects.put_text(
      key_of(source, holder),
      with_checksum(fmt::format("{}\n{}\n", description, fmt::join(keys, "\n"))));
}

Status Claim::add_written(ObjectStore& objects) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> found, objects.list(key_of(source, holder)));
  if (found.empty() || holder_in(found.front().key) != holder) return ok();
  WEIR_ASSIGN(const std::vector<std::string> written, keys_in(objects, found.front()));
  keys.insert(written.begin(), written.end());
  return ok();
}

Result<Claimed> Claimed::read(ObjectStore& objects, const std::string& source) {
  Claimed claimed;
  WEIR_ASSIGN(const std::vector<ObjectInfo> claims, objects.list(key_of(source, "")));
  for (const ObjectInfo& claim : claims) {
    WEIR_ASSIGN(const std::vector<std::string> keys, keys_in(objects, claim));
    for (const std::string& key : keys) {
      const std::optional<ObjectName> name = ObjectName::parse(key);
      if (name)
        claimed.ranges_[{name->office, name->lineage, name->thinned}].push_back(name->range);
    }
  }
  for (auto& [kind, ranges] : claimed.ranges_) {
    std::ranges::sort(ranges);
    for (Position end; Range & range : ranges) range.last = end = std::max(end, range.last);
  }
  return claimed;
}

bool Claimed::covers(const ObjectName& name) const {
  const auto found = ranges_.find({name.office, name.lineage, name.thinned});
  if (found == ranges_.end()) return false;
  const auto beyond = std::ranges::lower_bound(found->second, name.range.last, {}, &Range::after);
  return beyond != found->second.begin() && std::prev(beyond)->last > name.range.after;
}

Result<std::map<std::string, std::string>> list_holders(ObjectStore& objects) {
  std::map<std::string, std::string> holders;
  WEIR_ASSIGN(const std::vector<ObjectInfo> claims, objects.list(kPrefix));
  for (const auto& [key, size_bytes] : claims) {
    if (holders.contains(holder_in(key))) continue;
    WEIR_ASSIGN(const std::string start,
                objects.get({key, std::min(size_bytes, kDescriptionBytesMax)}));
    holders[holder_in(key)] = start.substr(0, start.find('\n'));
  }
  return holders;
}

Status drop_claims_of(ObjectStore& objects, const std::string& holder) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> claims, objects.list(kPrefix));
  for (const ObjectInfo& claim : claims) {
    if (holder_in(claim.key) == holder) WEIR_TRY(objects.remove(claim.key));
  }
  return ok();
}

}  // namespace weir::storage
