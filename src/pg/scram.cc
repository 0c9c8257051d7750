#include "pg/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sodium.h>

namespace weir::pg {
namespace {

constexpr const char* kPlain = "SCRAM-SHA-256";
constexpr const char* kBound = "SCRAM-SHA-256-PLUS";

std::string base64(std::string_view bytes) { return absl::Base64Escape(std::string(bytes)); }

}  // namespace

ScramExchange::ScramExchange(ScramVerifier verifier, std::string certificate_hash,
                             std::string nonce)
    : verifier_(std::move(verifier)),
      certificate_hash_(std::move(certificate_hash)),
      nonce_(std::move(nonce)) {}

std::vector<std::string> ScramExchange::mechanisms() const {
  if (certificate_hash_.empty()) return {kPlain};
  return {kBound, kPlain};
}

Result<std::string> ScramExchange::begin(const std::string& mechanism,
                                         const std::string& client_first) {
  // BINDING,IDENTITY,n=USER,r=NONCE
  const std::vector<std::string> parts = absl::StrSplit(client_first, ',');
  if (parts.size() < 4 || !parts[1].empty() || !parts[2].starts_with("n=") ||
      !parts[3].starts_with("r=")) {
    return invalid("malformed SCRAM message");
  }
  const bool offered = !certificate_hash_.empty();
  const bool bound = offered && mechanism == kBound && parts[0] == "p=tls-server-end-point";
  // "y" says that the client could bind but saw no offer. If we made one, someone removed it.
  const bool unbound = mechanism == kPlain && (parts[0] == "n" || (parts[0] == "y" && !offered));
  if (!bound && !unbound) return invalid("SCRAM channel binding was not agreed");

  const std::string header = parts[0] + ",,";
  binding_ = base64(header + (bound ? certificate_hash_ : ""));
  nonce_ = parts[3].substr(2) + nonce_;
  std::string server_first =
      fmt::format("r={},s={},i={}", nonce_, base64(verifier_.salt), ScramVerifier::kIterations);
  transcript_ = client_first.substr(header.size()) + "," + server_first;
  return server_first;
}

Result<std::string> ScramExchange::finish(const std::string& client_final) const {
  const std::string without_proof = fmt::format("c={},r={}", binding_, nonce_);
  const std::string prefix = without_proof + ",p=";
  std::string proof;
  if (!client_final.starts_with(prefix) ||
      !absl::Base64Unescape(client_final.substr(prefix.size()), &proof) ||
      proof.size() != sizeof(Digest)) {
    return invalid("malformed SCRAM message, or a failed channel binding");
  }
  const std::string signed_text = transcript_ + "," + without_proof;
  Digest client_key = hmac_sha256(verifier_.stored_key, signed_text);
  for (size_t i = 0; i < client_key.size(); ++i) client_key[i] ^= static_cast<uint8_t>(proof[i]);
  if (sodium_memcmp(sha256(view_of(client_key)).data(), verifier_.stored_key.data(),
                    sizeof(Digest)) != 0) {
    return absl::UnauthenticatedError(
        "password authentication failed: the user is a token's name, and the password its secret");
  }
  return "v=" + base64(view_of(hmac_sha256(verifier_.server_key, signed_text)));
}

}  // namespace weir::pg
