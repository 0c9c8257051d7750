#include "net/http_client.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <memory>
#include <optional>

#include "net/curl_upload.h"

namespace weir {
namespace {

struct Exchange {
  const HttpCall& call;
  CURL* curl;
  HttpResponse response;
  Status sink_error;

  int status() const {
    long code = 0;
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &code);
    return static_cast<int>(code);
  }

  static size_t on_body(char* bytes, size_t /*one*/, size_t size, Exchange* exchange) {
    if (exchange->call.sink && exchange->status() / 100 == 2) {
      exchange->sink_error = exchange->call.sink({bytes, size});
    } else {
      exchange->response.body.append(bytes, size);
    }
    return exchange->sink_error.ok() ? size : CURL_WRITEFUNC_ERROR;
  }

  static int on_progress(Exchange* exchange, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    return exchange->call.cancelled() ? 1 : 0;
  }

  void collect_head() {
    response.status = status();
    for (curl_header* header = nullptr;
         (header = curl_easy_nextheader(curl, CURLH_HEADER, -1, header)) != nullptr;) {
      response.headers[absl::AsciiStrToLower(header->name)] = header->value;
    }
    response.content_type = response.headers["content-type"];
  }
};

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

HeaderList headers_for(const HttpCall& call, const std::string& token) {
  // An empty value stops libcurl from adding its own. It would sign that header all the same.
  std::map<std::string, std::string> headers = call.headers;
  if (call.signed_for.empty()) headers.insert({{"Expect", ""}, {"Content-Type", ""}});
  if (!token.empty()) headers.emplace("Authorization", "Token " + token);
  curl_slist* list = nullptr;
  for (const auto& [name, value] : headers) {
    list = curl_slist_append(list, fmt::format("{}: {}", name, value).c_str());
  }
  return {list, curl_slist_free_all};
}

// Otherwise megabytes of an upload wait in the kernel, and its progress does not show.
int keep_little_unsent(void* /*user*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  constexpr int kUnsentBytesMax = 128 << 10;
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentBytesMax, sizeof kUnsentBytesMax);
  return CURL_SOCKOPT_OK;
}

void use_tls_files(CURL* curl, const TlsFiles& files) {
  if (!files.authority.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, files.authority.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  if (!files.certificate.empty()) {
    curl_easy_setopt(curl, CURLOPT_SSLCERT, files.certificate.c_str());
    curl_easy_setopt(curl, CURLOPT_SSLKEY, files.key.c_str());
  }
}

}  // namespace

HttpClient::HttpClient(Credentials credentials) : credentials_(std::move(credentials)) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  WEIR_CHECK(started == CURLE_OK);
  curl_ = curl_easy_init();
}

HttpClient::~HttpClient() { curl_easy_cleanup(curl_); }

Result<HttpResponse> HttpClient::call(const HttpCall& call) {
  WEIR_ASSIGN(const uint64_t file_bytes, call.file ? call.file->size() : 0);
  Exchange exchange{call, curl_};
  std::array<char, CURL_ERROR_SIZE> reason{};
  const HeaderList headers = headers_for(call, credentials_.token);

  curl_easy_setopt(curl_, CURLOPT_URL, call.url.c_str());
  curl_easy_setopt(curl_, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl_, CURLOPT_PROXY, "");
  curl_easy_setopt(curl_, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl_, CURLOPT_MAXCONNECTS, 64L);
  curl_easy_setopt(curl_, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(curl_, CURLOPT_BUFFERSIZE, 256L << 10);
  curl_easy_setopt(curl_, CURLOPT_UPLOAD_BUFFERSIZE, 256L << 10);
  curl_easy_setopt(curl_, CURLOPT_CONNECTTIMEOUT_MS, 3000L);
  curl_easy_setopt(curl_, CURLOPT_TIMEOUT_MS,
                   std::chrono::ceil<std::chrono::milliseconds>(call.timeout).count());
  curl_easy_setopt(curl_, CURLOPT_ERRORBUFFER, reason.data());
  curl_easy_setopt(curl_, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl_, CURLOPT_WRITEFUNCTION, Exchange::on_body);
  curl_easy_setopt(curl_, CURLOPT_WRITEDATA, &exchange);
  use_tls_files(curl_, credentials_.tls);
  if (call.method != "GET") curl_easy_setopt(curl_, CURLOPT_CUSTOMREQUEST, call.method.c_str());
  std::optional<CurlUpload> upload;
  if (!call.signed_for.empty()) {
    curl_easy_setopt(curl_, CURLOPT_AWS_SIGV4, call.signed_for.c_str());
    curl_easy_setopt(curl_, CURLOPT_USERPWD, call.signing_key.c_str());
    curl_easy_setopt(curl_, CURLOPT_SOCKOPTFUNCTION, keep_little_unsent);
  }
  if (call.file != nullptr) upload.emplace(curl_, *call.file, file_bytes);
  if (!call.pieces.empty()) upload.emplace(curl_, call.pieces);
  if (upload) {
    curl_easy_setopt(curl_, CURLOPT_INFILESIZE_LARGE,
                     static_cast<curl_off_t>(upload->size_bytes()));
  } else if (call.method != "GET" && (call.method != "DELETE" || !call.body.empty())) {
    curl_easy_setopt(curl_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call.body.size()));
    curl_easy_setopt(curl_, CURLOPT_POSTFIELDS, call.body.empty() ? "" : call.body.data());
  }
  if (call.cancelled) {
    curl_easy_setopt(curl_, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(curl_, CURLOPT_XFERINFOFUNCTION, Exchange::on_progress);
    curl_easy_setopt(curl_, CURLOPT_XFERINFODATA, &exchange);
  }

  const CURLcode outcome = curl_easy_perform(curl_);
  if (outcome == CURLE_OK) exchange.collect_head();
  curl_easy_reset(curl_);  // forgets this call's pointers, and keeps the connections
  WEIR_TRY(exchange.sink_error);
  if (outcome == CURLE_OK) return std::move(exchange.response);
  const bool untrusted =
      outcome == CURLE_SSL_CACERT_BADFILE ||
      (outcome == CURLE_PEER_FAILED_VERIFICATION && credentials_.tls.authority.empty());
  return unavailable("{}: {}{}", call.url.substr(0, call.url.find('?')),
                     reason[0] != '\0' ? reason.data() : curl_easy_strerror(outcome),
                     untrusted ? "; name the site's authority.crt (for a command, with --ca)" : "");
}

Result<std::string> HttpClient::fetch(const HttpCall& request) {
  WEIR_ASSIGN(HttpResponse response, call(request));
  WEIR_TRY(status_of(response));
  return std::move(response.body);
}

std::string url_escape(std::string_view text) {
  if (text.empty()) return {};
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

}  // namespace weir
