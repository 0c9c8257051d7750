#pragma once

#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/file_system.h"
#include "base/time.h"
#include "net/http.h"
#include "net/tls.h"

namespace weir {

struct Credentials {
  std::string token;
  TlsFiles tls;
};

struct HttpCall {
  std::string method = "GET";
  std::string url;
  std::string_view body;
  // In place of `body`, for a large upload: these are sent in order, from where they lie.
  std::span<const SharedBytes> pieces;
  std::map<std::string, std::string> headers;
  Duration timeout = 30s;  // for the whole call; zero for none
  // If set, takes a 2xx body piece by piece instead of the response. Its error ends the call.
  BodySink sink;
  // If set, is polled at least once a second; true ends the call.
  std::function<bool()> cancelled;
  const File* file = nullptr;  // in place of `body`: read as it is sent
  // If set, the call is signed as AWS does it, for "aws:amz:REGION:SERVICE", with "KEY:SECRET".
  std::string signed_for;
  std::string signing_key;
};

// Keeps its connections open between calls. One thread uses it at a time. It follows no redirect
// and uses no proxy.
class HttpClient {
 public:
  explicit HttpClient(Credentials credentials);
  HttpClient(const HttpClient&) = delete;
  ~HttpClient();

  // Any response that arrived whole, whatever its status. Otherwise `unavailable`.
  Result<HttpResponse> call(const HttpCall& call);
  // The body of a 2xx response; any other status is an error.
  Result<std::string> fetch(const HttpCall& call);

 private:
  Credentials credentials_;
  void* curl_;
};

std::string url_escape(std::string_view text);

}  // namespace weir
