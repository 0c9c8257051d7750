// Named tokens. A node keeps only what checks a secret, never the secret.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/hash.h"
#include "base/tagged.h"
#include "net/http_server.h"

namespace weir {

// What checks a password under SCRAM-SHA-256 (RFC 5802).
struct ScramVerifier {
  static constexpr int kIterations = 4096;

  std::string salt;
  Digest stored_key{};
  Digest server_key{};

  bool operator==(const ScramVerifier&) const = default;
};

struct TokenRecord {
  static constexpr size_t kPackedFields = 4;
  // Takes the place of `expires_ns` once a site's clocks agree that it has passed.
  static constexpr int64_t kExpired = 1;

  std::string name;
  Role role = Role::anyone;
  Digest secret_hash{};  // a secret has 192 random bits, so a slow hash would add nothing
  ScramVerifier scram;
  tagged::Vital<TokenScope> scope;
  tagged::Vital<int64_t> expires_ns;  // 0 for never

  bool has_expired() const { return expires_ns.value == kExpired; }
  // Whether its time has passed, and that has yet to be noted.
  bool is_due_at(int64_t wall_ns) const {
    return expires_ns.value > kExpired && wall_ns >= expires_ns.value;
  }
  bool operator==(const TokenRecord&) const = default;
};

// Of its secret, in hex.
std::string hash_of(const TokenRecord& record);

// Its role, and any scope and expiry, in words.
std::string describe_rights(const TokenRecord& record);

struct NewToken {
  std::string secret;  // safe in a URL and a shell
  TokenRecord record;
};

// A name is 1 to 63 letters, digits, '-', '_', '.' or '@'.
Result<NewToken> make_token(const std::string& name, Role role);

Result<Role> parse_role(std::string_view text);
std::string_view name_of(Role role);

// One line of the file `auth.tokens_file`, with its newline.
std::string token_line(const TokenRecord& record);

// The tokens added (a record) or revoked (none) on a running cluster, by name. Each side replicates
// this in its own log, and it overrides the file.
using TokenChanges = std::map<std::string, std::optional<TokenRecord>>;

// Thread-safe.
class TokenTable {
 public:
  // The contents of a tokens file. On an error nothing changes.
  Status set_file(std::string_view text);
  void set_changes(TokenChanges changes);
  // From now on a secret that a change has revoked never works again, nor one of `hashes` (in hex).
  // `save` gets all such hashes at once, and whenever a change adds one.
  void bar_revoked(std::set<std::string> hashes,
                   std::function<Status(const std::set<std::string>&)> save);
  // Calls `save` if it has yet to succeed with the present items.
  Status keep_saved();
  // Adds to those. An item that is no hash is merely kept with them. Thousands may come at once,
  // so they are saved only by `keep_saved`.
  void bar(const std::string& item);
  std::set<std::string> barred() const;

  void note_expired(const std::string& hash);
  // The latest time that it may be by the site's clocks, since this machine's may be slow.
  void note_site_time(int64_t wall_ns) { site_ns_ = wall_ns; }
  // Until the next such note, a token with an expiry works only if it is a reader's.
  void await_site_time() { site_ns_ = kAwaited; }
  // Fails once the token has expired, and is `unavailable` while only clocks say so.
  Status standing_of(const TokenRecord& token) const;

  std::optional<Principal> authenticate(const std::string& secret) const;
  std::optional<TokenRecord> find(const std::string& name) const;
  std::vector<Principal> list() const;
  std::vector<TokenRecord> those_that_expire() const;

 private:
  void combine();
  void bar_replaced(const TokenChanges& earlier);

  static constexpr int64_t kAwaited = INT64_MIN;

  std::atomic<int64_t> site_ns_ = 0;
  mutable std::mutex mutex_;
  TokenChanges from_file_;
  TokenChanges changes_;
  std::set<std::string> barred_;
  std::set<std::string> expired_;
  std::function<Status(const std::set<std::string>&)> save_barred_;
  Status barred_saved_;
  std::map<std::string, TokenRecord> by_name_;
  std::map<Digest, const TokenRecord*> by_hash_;
};

// The alarm of a node that cannot note revocations outside its data folder.
inline constexpr const char* kAccessUnsaved = "access_unsaved";
// The answer to a revocation while too many nodes have it.
Status unnoted_revocation();

// The secret in a file such as `cluster.secret_file`, without white space around it.
Result<std::string> read_secret(const std::string& path);

}  // namespace weir
