#include "net/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <curl/curl.h>
#include <netdb.h>

namespace weir {
namespace {

std::string part_of(CURLU* url, CURLUPart part, unsigned flags) {
  char* text = nullptr;
  curl_url_get(url, part, &text, flags);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text != nullptr ? text : "";
}

}  // namespace

bool Address::loopback() const {
  in_addr number{};
  return host == "localhost" || host == "::1" ||
         (inet_pton(AF_INET, host.c_str(), &number) == 1 &&
          ntohl(number.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

Result<Address> parse_address(const std::string& text) {
  const bool is_url = text.find("://") != std::string::npos;
  const std::string spelled = is_url ? text : "http://" + text;
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
  uint32_t port = 0;
  if (curl_url_set(url.get(), CURLUPART_URL, spelled.c_str(), 0) != CURLUE_OK ||
      !absl::SimpleAtoi(part_of(url.get(), CURLUPART_PORT, is_url ? CURLU_DEFAULT_PORT : 0),
                        &port)) {
    return invalid("'{}' is neither HOST:PORT nor a URL", text);
  }
  std::string host = part_of(url.get(), CURLUPART_HOST, 0);
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  return Address{.host = host,
                 .port = static_cast<uint16_t>(port),
                 .tls = part_of(url.get(), CURLUPART_SCHEME, 0) == "https"};
}

Result<std::shared_ptr<addrinfo>> resolve(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found)) {
    return unavailable("cannot resolve {}: {}", host, gai_strerror(code));
  }
  return std::shared_ptr<addrinfo>(found, freeaddrinfo);
}

}  // namespace weir
