// The start of a connection: TLS, the startup message and the password.
#pragma once

#include <map>

#include "node/tokens.h"
#include "pg/channel.h"
#include "signin/passwords.h"

namespace weir::pg {

struct Startup {
  // Set if the connection only came to cancel another's statement.
  std::optional<uint64_t> cancel_key;
  // Names in lower case, with those that `options` held as "-c NAME=VALUE".
  std::map<std::string, std::string> parameters;
};

// With `tls`, a client that does not ask for it is refused.
Result<Startup> read_startup(Socket& socket, Channel& channel, const TlsContext& tls);

// A client that may read.
struct Login {
  TokenScope scope;
  TokenPass::Check check;  // whether it still may. It never blocks
};

// By a token, whose secret the client proves to know. `proved` gets its name even if it is refused.
Result<Login> log_in(Socket& socket, Channel& channel, const TokenTable& tokens,
                     const std::string& user, std::string& proved);
// The same by a company's password, which the client must send as it is.
Result<Login> log_in_person(Channel& channel, signin::Passwords& people, const std::string& user,
                            std::string& proved);

}  // namespace weir::pg
