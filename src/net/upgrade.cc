#include "net/upgrade.h"

#include "net/address.h"

namespace weir {

Result<std::unique_ptr<Socket>> connect_upgraded(const std::string& url, const std::string& target,
                                                 const Credentials& credentials, Duration timeout) {
  WEIR_ASSIGN(const Address address, parse_address(url));
  WEIR_ASSIGN(auto socket, Socket::connect(address.host, address.port, timeout));
  if (address.tls) {
    WEIR_ASSIGN(const TlsContext tls, make_tls_context(credentials.tls, true));
    WEIR_TRY(socket->connect_tls(tls, address.host));
  }
  WEIR_TRY(socket->write(fmt::format(
      "GET {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Token {}\r\nConnection: Upgrade\r\n"
      "Upgrade: weir/1\r\n\r\n",
      target, address.host, credentials.token)));

  // Byte by byte, so as to take nothing of what follows.
  constexpr size_t kAnswerBytesMax = 1024;
  std::string answer;
  for (char next = 0; !answer.ends_with("\r\n\r\n") && answer.size() < kAnswerBytesMax;) {
    WEIR_TRY(socket->read(&next, 1));
    answer += next;
  }
  if (answer.starts_with("HTTP/1.1 101")) return socket;
  return unavailable("{} answered '{}'; check its name and the cluster secret", url,
                     answer.substr(0, answer.find('\r')));
}

}  // namespace weir
