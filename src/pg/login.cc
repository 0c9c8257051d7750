#include "pg/login.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "pg/scram.h"

namespace weir::pg {
namespace {

constexpr size_t kLoginBytesMax = 10'000;
constexpr uint32_t kProtocol3 = 3 << 16;
constexpr uint32_t kCancelRequest = 80877102;
constexpr uint32_t kTlsRequest = 80877103;
constexpr uint32_t kKerberosRequest = 80877104;

enum Authentication : int32_t {
  kAccepted = 0,
  kPassword = 3,
  kSaslOffer = 10,
  kSaslContinue = 11,
  kSaslFinal = 12
};

void send_authentication(Channel& channel, Authentication step, std::string_view data) {
  channel.compose('R', [&](std::string& out) {
    put<int32_t>(out, step);
    out += data;
  });
}

Result<std::string> ask_client(Channel& channel, Authentication step, std::string_view data) {
  send_authentication(channel, step, data);
  WEIR_TRY(channel.flush());
  WEIR_ASSIGN(Message answer, channel.read(kLoginBytesMax));
  if (answer.type != 'p') return invalid("expected a password");
  return std::move(answer.body);
}

void add_options(const std::string& options, Startup& startup) {
  for (std::string option : std::vector<std::string>(absl::StrSplit(options, ' '))) {
    if (option.starts_with("-c") || option.starts_with("--")) option.erase(0, 2);
    if (const size_t split = option.find('='); split != std::string::npos) {
      startup.parameters[absl::AsciiStrToLower(option.substr(0, split))] = option.substr(split + 1);
    }
  }
}

Result<Startup> take_parameters(ByteReader& in, uint32_t version, Channel& channel) {
  Startup startup;
  std::vector<std::string> extensions;
  for (std::string name; !(name = take_text(in)).empty();) {
    const std::string value = take_text(in);
    if (name == "options") {
      add_options(value, startup);
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else {
      startup.parameters[absl::AsciiStrToLower(name)] = value;
    }
  }
  if (!in.finished()) return invalid("malformed startup message");
  if (version != kProtocol3 || !extensions.empty()) {
    channel.compose('v', [&](std::string& out) {
      put(out, kProtocol3);
      put<int32_t>(out, extensions.size());
      for (const std::string& name : extensions) put_text(out, name);
    });
  }
  return startup;
}

// An unknown user fails at the same step as a wrong password, and always with the same salt.
ScramVerifier decoy_for(const std::string& user) {
  static const Digest key = sha256(secure_random(sizeof(Digest)));
  return {.salt = std::string(view_of(hmac_sha256(key, user)).substr(0, 16)), .stored_key = key};
}

}  // namespace

Result<Startup> read_startup(Socket& socket, Channel& channel, const TlsContext& tls) {
  bool secured = false;
  // Kerberos, TLS, then the startup message.
  for (int attempt = 0; attempt < 3; ++attempt) {
    WEIR_ASSIGN(const std::string body, channel.read_untyped(kLoginBytesMax));
    ByteReader in(body);
    const auto code = take<uint32_t>(in);
    if (code == kCancelRequest) return Startup{.cancel_key = take<uint64_t>(in)};
    if (code == kTlsRequest && tls && !secured) {
      WEIR_TRY(socket.write("S"));
      WEIR_TRY(socket.accept_tls(tls));
      secured = true;
    } else if (code == kTlsRequest || code == kKerberosRequest) {
      WEIR_TRY(socket.write("N"));
    } else if (code >> 16 == kProtocol3 >> 16) {
      if (tls && !secured) return forbidden("this port needs TLS: set sslmode=verify-full");
      return take_parameters(in, code, channel);
    } else {
      break;
    }
  }
  return invalid("this port speaks version 3 of PostgreSQL's protocol");
}

Result<Login> log_in(Socket& socket, Channel& channel, const TokenTable& tokens,
                     const std::string& user, std::string& proved) {
  const std::optional<TokenRecord> token = tokens.find(user);
  ScramExchange scram(token ? token->scram : decoy_for(user), socket.certificate_hash(),
                      to_hex(secure_random(18)));
  std::string offer;
  for (const std::string& mechanism : scram.mechanisms()) put_text(offer, mechanism);
  WEIR_ASSIGN(const std::string choice, ask_client(channel, kSaslOffer, offer + '\0'));

  ByteReader in(choice);
  const std::string mechanism = take_text(in);
  WEIR_ASSIGN(const std::string server_first,
              scram.begin(mechanism, std::string(in.raw(take<uint32_t>(in)))));
  WEIR_ASSIGN(const std::string client_final, ask_client(channel, kSaslContinue, server_first));
  WEIR_ASSIGN(const std::string server_final, scram.finish(client_final));
  if (token) proved = token->name;
  if (!token || !grants(token->role, Role::read)) {
    return forbidden("the token '{}' lacks the read role", user);
  }
  if (token->has_expired()) return forbidden("the token '{}' has expired", user);
  WEIR_TRY(tokens.standing_of(*token));
  send_authentication(channel, kSaslFinal, server_final);
  send_authentication(channel, kAccepted, "");
  return Login{token->scope.value, [&tokens, name = user, hash = token->secret_hash] {
                 const std::optional<TokenRecord> now = tokens.find(name);
                 if (!now || now->secret_hash != hash) return forbidden("this token was revoked");
                 if (now->has_expired()) return forbidden("this token has expired");
                 return tokens.standing_of(*now);
               }};
}

Result<Login> log_in_person(Channel& channel, signin::Passwords& people, const std::string& user,
                            std::string& proved) {
  WEIR_ASSIGN(const std::string message, ask_client(channel, kPassword, ""));
  ByteReader in(message);
  const std::string password = take_text(in);
  // It is of a token that this node does not know, and must not reach the directory.
  if (password.starts_with("weir_"))
    return absl::UnauthenticatedError("password authentication failed");
  WEIR_ASSIGN(const signin::Passwords::Session session, people.log_in(user, password, proved));
  send_authentication(channel, kAccepted, "");
  return Login{session.principal.scope, session.check};
}

}  // namespace weir::pg
