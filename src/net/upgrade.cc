#include "net/upgrade.h"

#include "base/version.h"
#include "net/address.h"

namespace weir {
namespace {

std::string& own_protocol() {
  static std::string protocol(kPlantProtocol);
  return protocol;
}

// Gateways and their offices named none up to release 0.4.1.
std::string_view shown(std::string_view protocol) {
  return protocol.empty() ? "an earlier protocol" : protocol.substr(0, 20);
}

}  // namespace

const std::string& peer_protocol() { return own_protocol(); }

void set_peer_protocol(std::string_view protocol) { own_protocol() = protocol; }

Status check_protocol_of(const std::string& url, std::string_view protocol) {
  if (protocol == peer_protocol()) return ok();
  return refused(
      "{} runs another release of Weir: it speaks {}, and this node (release {}) speaks {}", url,
      shown(protocol), version(), peer_protocol());
}

// The cause is in the status line, since that is all that release 0.1.0 logs.
HttpResponse refuse_protocol(std::string_view protocol) {
  const std::string cause = fmt::format(
      "Mixed releases: this node runs Weir {} and speaks {}, not {}. Install one release on all "
      "nodes",
      version(), peer_protocol(), shown(protocol));
  HttpResponse response = error_response(refused("{}", cause));
  response.status = 426;
  response.reason = cause;
  response.headers["Upgrade"] = peer_protocol();
  return response;
}

Result<std::unique_ptr<Socket>> connect_upgraded(const std::string& url, const std::string& target,
                                                 const Credentials& credentials, Duration timeout) {
  WEIR_ASSIGN(const Address address, parse_address(url));
  WEIR_ASSIGN(auto socket, Socket::connect(address.host, address.port, timeout));
  if (address.tls) {
    WEIR_ASSIGN(const TlsContext tls, client_tls_context(credentials.tls));
    WEIR_TRY(socket->connect_tls(tls, address.host));
  }
  WEIR_TRY(socket->write(fmt::format(
      "GET {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Token {}\r\nConnection: Upgrade\r\n"
      "Upgrade: {}\r\n\r\n",
      target, address.host, credentials.token, peer_protocol())));

  // Byte by byte, so as to take nothing of what follows.
  constexpr size_t kAnswerBytesMax = 1024;
  std::string answer;
  for (char next = 0; !answer.ends_with("\r\n\r\n") && answer.size() < kAnswerBytesMax;) {
    WEIR_TRY(socket->read(&next, 1));
    answer += next;
  }
  constexpr std::string_view kHeader = "\r\nUpgrade: ";
  if (const size_t found = answer.find(kHeader); found != std::string::npos) {
    const size_t from = found + kHeader.size();
    WEIR_TRY(check_protocol_of(url, answer.substr(from, answer.find('\r', from) - from)));
  }
  if (answer.starts_with("HTTP/1.1 101")) return socket;
  return unavailable("{} answered '{}'; check its name and the cluster secret", url,
                     answer.substr(0, answer.find('\r')));
}

}  // namespace weir
