// The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), with optional channel binding.
#pragma once

#include <string>

#include "node/tokens.h"

namespace weir::pg {

class ScramExchange {
 public:
  // `certificate_hash` is empty without TLS. `nonce` is fresh and printable.
  ScramExchange(ScramVerifier verifier, std::string certificate_hash, std::string nonce);

  std::vector<std::string> mechanisms() const;
  // Takes the client's first message, and gives the server's.
  Result<std::string> begin(const std::string& mechanism, const std::string& client_first);
  // Takes the client's final message, and gives the server's if the proof holds.
  Result<std::string> finish(const std::string& client_final) const;

 private:
  ScramVerifier verifier_;
  std::string certificate_hash_;
  std::string nonce_;
  std::string binding_;     // what the final message must carry in "c="
  std::string transcript_;  // both first messages
};

}  // namespace weir::pg
