#include "link/url_outbox.h"
#include "net/http_client.h"

namespace weir {
namespace {

class HttpOutbox final : public Outbox {
 public:
  explicit HttpOutbox(UrlOutboxOptions options)
      : url_(std::move(options.url)),
        client_({.token = std::move(options.secret),
                 .tls = {.authority = std::move(options.authority)}}) {}

  // Any answer shows that the server is there.
  Status prepare() override { return client_.call({.url = url_, .timeout = 5s}).status(); }

  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    body_.clear();
    for (const SharedBytes& piece : pieces) body_ += *piece;
    const Result<HttpResponse> response =
        client_.call({.method = "PUT", .url = url_ + name, .body = body_, .timeout = 60s});
    const Status status = response.ok() ? status_of(*response) : response.status();
    const bool busy = response.ok() ? absl::IsUnavailable(status) : prepare().ok();
    return busy ? refused("{}", message_of(status)) : status;
  }

  // The server has taken whatever it answered for.
  Result<std::vector<std::string>> waiting() override { return std::vector<std::string>{}; }
  Status remove(const std::string& /*name*/) override { return ok(); }

 private:
  std::string url_;
  HttpClient client_;
  std::string body_;
};

}  // namespace

std::unique_ptr<Outbox> http_outbox(UrlOutboxOptions options) {
  return std::make_unique<HttpOutbox>(std::move(options));
}

}  // namespace weir
