#include "node/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/wall_clock.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr std::string_view kVerifierPrefix = "v1:";

ScramVerifier make_verifier(const std::string& secret) {
  ScramVerifier verifier{.salt = secure_random(16)};
  Digest salted;
  PKCS5_PBKDF2_HMAC(secret.data(), static_cast<int>(secret.size()),
                    reinterpret_cast<const uint8_t*>(verifier.salt.data()),
                    static_cast<int>(verifier.salt.size()), ScramVerifier::kIterations,
                    EVP_sha256(), salted.size(), salted.data());
  verifier.stored_key = sha256(view_of(hmac_sha256(salted, "Client Key")));
  verifier.server_key = hmac_sha256(salted, "Server Key");
  return verifier;
}

Result<TokenRecord> parse_token_line(const std::string& line) {
  const std::vector<std::string> words =
      absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  if (words.size() != 3 || !words[2].starts_with(kVerifierPrefix)) {
    return invalid("expected NAME ROLE {}VERIFIER", kVerifierPrefix);
  }
  TokenRecord record{.name = words[0]};
  WEIR_ASSIGN(record.role, parse_role(words[1]));
  WEIR_ASSIGN(const std::string bytes, from_hex(words[2].substr(kVerifierPrefix.size())));
  WEIR_ASSIGN(std::tie(record.secret_hash, record.scram),
              (wire::decode<std::pair<Digest, ScramVerifier>>(bytes)));
  return record;
}

}  // namespace

std::string hash_of(const TokenRecord& record) { return to_hex(view_of(record.secret_hash)); }

std::string describe_rights(const TokenRecord& record) {
  const auto& [sources, patterns] = record.scope.value;
  std::string text(name_of(record.role));
  if (!sources.empty()) text += fmt::format(" of {}", fmt::join(sources, ", "));
  if (!patterns.empty()) text += fmt::format(" matching '{}'", fmt::join(patterns, "' or '"));
  if (record.has_expired()) return text + ", expired";
  if (record.expires_ns.value != 0) text += " until " + format_wall(record.expires_ns.value);
  return text;
}

Result<NewToken> make_token(const std::string& name, Role role) {
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.' || c == '@';
  };
  if (name.empty() || name.size() > 63 || !std::ranges::all_of(name, allowed)) {
    return invalid("a token's name is 1 to 63 letters, digits, '-', '_', '.' or '@'");
  }
  const std::string secret = "weir_" + to_hex(secure_random(24));
  return NewToken{secret, {name, role, sha256(secret), make_verifier(secret)}};
}

Result<Role> parse_role(std::string_view text) {
  for (const Role role : {Role::read, Role::write, Role::editor, Role::admin, Role::gateway}) {
    if (text == name_of(role)) return role;
  }
  return invalid("'{}' is not a role: read, write, editor, admin or gateway", text);
}

std::string_view name_of(Role role) {
  switch (role) {
    case Role::read:
      return "read";
    case Role::write:
      return "write";
    case Role::editor:
      return "editor";
    case Role::admin:
      return "admin";
    case Role::gateway:
      return "gateway";
    default:
      return "none";
  }
}

std::string token_line(const TokenRecord& record) {
  return fmt::format("{} {} {}{}\n", record.name, name_of(record.role), kVerifierPrefix,
                     to_hex(wire::encode(std::pair(record.secret_hash, record.scram))));
}

Status TokenTable::set_file(std::string_view text) {
  TokenChanges records;
  size_t number = 0;
  for (std::string line : std::vector<std::string>(absl::StrSplit(std::string(text), '\n'))) {
    ++number;
    absl::StripAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#')) continue;
    const Result<TokenRecord> record = parse_token_line(line);
    WEIR_TRY(at(fmt::format("line {}", number), record.status()));
    if (!records.emplace(record->name, *record).second) {
      return invalid("line {}: the name '{}' is used twice", number, record->name);
    }
  }
  const std::lock_guard lock(mutex_);
  from_file_ = std::move(records);
  combine();
  return ok();
}

void TokenTable::set_changes(TokenChanges changes) {
  const std::lock_guard lock(mutex_);
  bar_replaced(std::exchange(changes_, std::move(changes)));
  combine();
}

void TokenTable::bar_revoked(std::set<std::string> hashes,
                             std::function<Status(const std::set<std::string>&)> save) {
  const std::lock_guard lock(mutex_);
  barred_ = std::move(hashes);
  save_barred_ = std::move(save);
  barred_saved_ = save_barred_(barred_);
  combine();
}

Status TokenTable::keep_saved() {
  const std::lock_guard lock(mutex_);
  if (!barred_saved_.ok()) barred_saved_ = save_barred_(barred_);
  return barred_saved_;
}

void TokenTable::bar(const std::string& item) {
  const std::lock_guard lock(mutex_);
  if (!barred_.insert(item).second) return;
  if (save_barred_) barred_saved_ = unavailable("a revocation is yet to be saved");
  combine();
}

std::set<std::string> TokenTable::barred() const {
  const std::lock_guard lock(mutex_);
  return barred_;
}

void TokenTable::note_expired(const std::string& hash) {
  const std::lock_guard lock(mutex_);
  if (expired_.insert(hash).second) combine();
}

void TokenTable::bar_replaced(const TokenChanges& earlier) {
  if (!save_barred_) return;
  const size_t before = barred_.size();
  for (const auto& [name, record] : earlier) {
    const auto change = changes_.find(name);
    if (!record || change == changes_.end() || change->second == record) continue;
    barred_.insert(hash_of(*record));
  }
  if (barred_.size() > before) barred_saved_ = save_barred_(barred_);
}

void TokenTable::combine() {
  bar_replaced(from_file_);
  TokenChanges all = changes_;
  all.insert(from_file_.begin(), from_file_.end());
  by_name_.clear();
  by_hash_.clear();
  for (const auto& [name, record] : all) {
    if (!record || barred_.contains(hash_of(*record))) continue;
    TokenRecord& kept = by_name_[name] = *record;
    kept.name = name;
    if (expired_.contains(hash_of(kept))) kept.expires_ns.value = TokenRecord::kExpired;
    by_hash_[record->secret_hash] = &kept;
  }
}

Status TokenTable::standing_of(const TokenRecord& token) const {
  if (token.has_expired())
    return absl::UnauthenticatedError(fmt::format("the token '{}' has expired", token.name));
  if (site_ns_ == kAwaited && token.expires_ns.value != 0 && token.role != Role::read)
    return unavailable("this node has heard no peer's clock, so the token '{}' may have expired",
                       token.name);
  const bool site_says_so = token.is_due_at(site_ns_);
  if (!site_says_so && !token.is_due_at(wall_now_ns())) return ok();
  return unavailable("the time of the token '{}' is over by {}", token.name,
                     site_says_so ? "this site's clocks" : "this node's clock");
}

std::optional<Principal> TokenTable::authenticate(const std::string& secret) const {
  const Digest hash = sha256(secret);
  const std::lock_guard lock(mutex_);
  const auto found = by_hash_.find(hash);
  if (found == by_hash_.end()) {
    if (!barred_.contains(to_hex(view_of(hash)))) return std::nullopt;
    // No other node can know better, so it is not merely unknown.
    return Principal{
        .standing = absl::UnauthenticatedError("authorization failed: this token was revoked")};
  }
  const TokenRecord& record = *found->second;
  return Principal{record.name, record.role, record.scope.value, standing_of(record)};
}

std::optional<TokenRecord> TokenTable::find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<Principal> TokenTable::list() const {
  const std::lock_guard lock(mutex_);
  std::vector<Principal> principals;
  principals.reserve(by_name_.size());
  for (const auto& [name, record] : by_name_) principals.push_back({name, record.role});
  return principals;
}

std::vector<TokenRecord> TokenTable::those_that_expire() const {
  const std::lock_guard lock(mutex_);
  std::vector<TokenRecord> records;
  for (const auto& [name, record] : by_name_) {
    if (record.expires_ns.value != 0) records.push_back(record);
  }
  return records;
}

Status unnoted_revocation() {
  return unavailable(
      "the revocation is in force, but too few machines have noted it, so a restore could undo it. "
      "It is final once most nodes run and none has the alarm {}",
      kAccessUnsaved);
}

Result<std::string> read_secret(const std::string& path) {
  WEIR_ASSIGN(std::string secret, read_file(posix_file_system(), path));
  absl::StripAsciiWhitespace(&secret);
  if (secret.empty()) return invalid("{} is empty", path);
  return secret;
}

}  // namespace weir
