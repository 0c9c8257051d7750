#include "signin/groups.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <boost/locale/encoding_utf.hpp>

namespace weir::signin {
namespace {

// The access log puts it into a file's name, which has 255 bytes.
constexpr size_t kNameBytesMax = 200;

// An empty list stands for all.
bool includes(const std::vector<std::string>& all, const std::vector<std::string>& some) {
  const auto is_there = [&](const std::string& one) { return std::ranges::count(all, one) > 0; };
  return all.empty() || (!some.empty() && std::ranges::all_of(some, is_there));
}

bool covers(const TokenScope& wide, const TokenScope& narrow) {
  return includes(wide.sources, narrow.sources) && includes(wide.patterns, narrow.patterns);
}

std::vector<std::string> joined(const std::vector<const Group*>& groups,
                                std::vector<std::string> TokenScope::* list) {
  std::set<std::string> items;
  for (const Group* group : groups) {
    const std::vector<std::string>& own = group->scope.*list;
    if (own.empty()) return {};
    items.insert(own.begin(), own.end());
  }
  return {items.begin(), items.end()};
}

// A scope is each of its patterns in each of its sources. So some group must see each such pair.
bool is_exact(const TokenScope& together, const std::vector<const Group*>& groups) {
  const auto each = [](const std::vector<std::string>& list) {
    std::vector<std::vector<std::string>> singles(list.empty() ? 1 : 0);
    for (const std::string& item : list) singles.push_back({item});
    return singles;
  };
  for (const auto& source : each(together.sources)) {
    for (const auto& pattern : each(together.patterns)) {
      const TokenScope pair{source, pattern};
      if (std::ranges::none_of(groups, [&](const Group* one) { return covers(one->scope, pair); }))
        return false;
    }
  }
  return true;
}

}  // namespace

Result<std::string> principal_name(std::string_view name) {
  std::string spelled;
  for (const unsigned char byte : name) {
    const bool is_plain = absl::ascii_isalnum(byte) || !absl::ascii_isascii(byte) ||
                          std::string_view("-_.@").find(static_cast<char>(byte)) != name.npos;
    spelled += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  if (name.empty() || spelled.size() > kNameBytesMax ||
      boost::locale::conv::utf_to_utf<char>(spelled) != spelled) {
    return forbidden("a person's name is 1 to {} bytes of UTF-8", kNameBytesMax);
  }
  return "person:" + spelled;
}

Principal principal_of(const Person& person, const std::vector<Group>& groups) {
  const Result<std::string> name = principal_name(person.name);
  if (!name.ok()) return {.standing = name.status()};
  Principal principal{.name = *name};
  std::vector<const Group*> own;
  std::vector<std::string> names;
  for (const Group& group : groups) {
    if (!person.groups.contains(group.name)) continue;
    own.push_back(&group);
    names.push_back(group.name);
    if (!grants(principal.role, group.role)) principal.role = group.role;
  }
  if (own.empty())
    return {.name = *name, .standing = forbidden("{} is in no group that may use Weir", *name)};
  principal.scope = {joined(own, &TokenScope::sources), joined(own, &TokenScope::patterns)};
  if (is_exact(principal.scope, own)) return principal;
  return {.name = *name,
          .standing = forbidden("the groups '{}' of {} differ in both their sources and their "
                                "series, so they cannot be combined. Give that person one group",
                                fmt::join(names, "', '"), *name)};
}

}  // namespace weir::signin
