#include "link/outbox/known_hosts.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <set>

namespace weir {
namespace {

// `hashed` is |1|SALT|HASH.
bool is_hash_of(const std::string& hashed, const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(hashed, '|');
  std::string salt;
  if (parts.size() != 4 || !absl::Base64Unescape(parts[2], &salt)) return false;
  std::array<unsigned char, SHA_DIGEST_LENGTH> hash{};
  HMAC(EVP_sha1(), salt.data(), static_cast<int>(salt.size()),
       reinterpret_cast<const unsigned char*>(name.data()), name.size(), hash.data(), nullptr);
  return absl::Base64Escape(std::string(hash.begin(), hash.end())) == parts[3];
}

// `names` is a hash, or patterns with commas between them. As in OpenSSH, those have the wildcards
// * and ?, and one that begins with ! excludes.
bool covers(const std::string& names, const std::string& name) {
  if (names.starts_with('|')) {
    return is_hash_of(names, name) || is_hash_of(names, absl::AsciiStrToLower(name));
  }
  bool is_named = false;
  for (const absl::string_view part : absl::StrSplit(names, ',')) {
    const std::string pattern = absl::StrReplaceAll(part, {{"[", "\\["}, {"\\", "\\\\"}});
    const bool excludes = pattern.starts_with('!');
    if (::fnmatch(pattern.c_str() + (excludes ? 1 : 0), name.c_str(), FNM_CASEFOLD) != 0) continue;
    if (excludes) return false;
    is_named = true;
  }
  return is_named;
}

bool covers_only_by_wildcard(const std::string& names, const std::string& name) {
  const std::vector<std::string> patterns = absl::StrSplit(names, ',');
  return std::ranges::none_of(patterns, [&](const std::string& pattern) {
    return pattern.find_first_of("*?") == std::string::npos && covers(pattern, name);
  });
}

// A key begins with the length of its kind's name, and that name.
bool is_key_of(const std::string& kind, const std::string& key) {
  std::string bytes;
  return absl::Base64Unescape(key, &bytes) &&
         bytes.starts_with(std::string(3, '\0') + static_cast<char>(kind.size()) + kind);
}

using Entry = std::vector<std::string>;  // the names, the kind and the key

// OpenSSH asks for the name with the port unless that is the usual one. Only if it finds none does
// it ask for the name alone.
void pick_those_for(std::vector<Entry>& entries, std::string_view host, std::string_view port) {
  std::string name = fmt::format("[{}]:{}", host, port);
  const auto is_other = [&](const Entry& entry) { return !covers(entry[0], name); };
  if (port == "22" || std::ranges::all_of(entries, is_other)) name = host;
  std::erase_if(entries, is_other);
  std::ranges::stable_sort(entries, {}, [&](const Entry& entry) {
    return std::pair(entry[1] == "ssh-rsa", covers_only_by_wildcard(entry[0], name));
  });
}

}  // namespace

std::string plain_known_hosts(std::string_view text, std::string_view host, std::string_view port) {
  // All that counts is ASCII. So this undoes a byte order mark, and the UTF-16 of PowerShell's `>`.
  std::string ascii(text);
  std::erase_if(ascii, [](unsigned char c) { return c == 0 || !absl::ascii_isascii(c); });
  std::vector<Entry> entries;
  std::set<std::string> revoked;
  for (const absl::string_view line : absl::StrSplit(ascii, absl::ByAnyChar("\r\n"))) {
    std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.size() >= 4 && words[0] == "@revoked") revoked.insert(words[3]);
    if (words.size() < 3 || words[0].starts_with('#') || !is_key_of(words[1], words[2])) continue;
    entries.push_back(std::move(words));
  }
  pick_those_for(entries, host, port);
  std::string plain;
  for (const std::vector<std::string>& words : entries) {
    if (!revoked.contains(words[2])) plain += fmt::format("{} {} {}\n", host, words[1], words[2]);
  }
  return plain;
}

}  // namespace weir
