// An OpenID Connect issuer: its keys, which a thread keeps fresh, and the console's exchanges.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <semaphore>
#include <thread>

#include "base/hash.h"
#include "signin/signed_token.h"

namespace weir::signin {

// Thread-safe.
class Issuer {
 public:
  Issuer(IssuerOptions options, std::vector<Group> groups);

  // Never blocks. While a key that the token names is being fetched, the standing is `unavailable`.
  Principal authenticate(const std::string& token);

  // What the console needs to send its user there.
  Result<boost::json::object> describe() const;
  // Posts a grant to the issuer, and gives the tokens that the console keeps. It blocks.
  Result<boost::json::object> exchange(const std::map<std::string, std::string>& grant);

  // Why the last fetch of its keys failed.
  Status reachability() const;

 private:
  struct Published {
    std::string authorize_url;
    std::string token_url;
    std::string jwks;
    IssuerKeys keys;
  };
  struct Verified {
    SignedIn signed_in;
    Principal principal;
  };

  Result<std::shared_ptr<const Published>> published() const;
  Result<Verified> verify_anew(const std::string& token, const Digest& hash);
  Status want_key(const std::string& id);
  Result<Published> fetch() const;
  void keep_fetching(const std::stop_token& stop);

  const IssuerOptions options_;
  const std::vector<Group> groups_;
  std::counting_semaphore<> exchanges_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Published> published_;
  Status fetched_ = unavailable("this node has yet to hear from it");
  absl::flat_hash_map<Digest, Verified> verified_;  // under `published_`
  std::set<std::string> wanted_keys_;
  std::set<std::string> absent_keys_;  // a fetch that began after they were wanted lacked them
  std::condition_variable_any wants_keys_;
  std::jthread fetcher_;
};

}  // namespace weir::signin
