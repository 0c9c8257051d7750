#include "link/outbox/url_outbox.h"

#include <curl/curl.h>

namespace weir {

Result<ServerUrl> parse_server_url(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_NON_SUPPORT_SCHEME) !=
      CURLUE_OK) {
    return invalid("not a URL");
  }
  const auto part = [&](CURLUPart which) {
    char* text = nullptr;
    if (curl_url_get(parsed.get(), which, &text, CURLU_URLDECODE) != CURLUE_OK)
      return std::string();
    return std::string(std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get());
  };
  if (!part(CURLUPART_PASSWORD).empty()) {
    return invalid("a password belongs in the file that link.outbox_token_file names");
  }
  ServerUrl server{
      .user = part(CURLUPART_USER), .host = part(CURLUPART_HOST), .path = part(CURLUPART_PATH)};
  if (server.host.starts_with('[')) server.host = server.host.substr(1, server.host.size() - 2);
  if (const std::string port = part(CURLUPART_PORT); !port.empty()) server.port = std::stoi(port);
  return server;
}

}  // namespace weir
