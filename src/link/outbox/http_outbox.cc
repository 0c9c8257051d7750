#include "link/outbox/url_outbox.h"
#include "net/http_client.h"

namespace weir {
namespace {

class HttpOutbox final : public Outbox {
 public:
  explicit HttpOutbox(UrlOutboxOptions options)
      : options_(std::move(options)),
        client_({.token = options_.secret, .tls = {.authority = options_.authority}}) {}

  // Any answer shows that the server is there, and that a packet of full size reaches it.
  Status prepare() override {
    constexpr size_t kPaddingBytes = 1600;
    return client_
        .call({.url = options_.url,
               .headers = {{"X-Padding", std::string(kPaddingBytes, 'x')}},
               .timeout = 5s})
        .status();
  }

  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    const Result<HttpResponse> response = client_.call(
        {.method = "PUT", .url = options_.url + name, .pieces = pieces, .timeout = 60s});
    const Status status = response.ok() ? status_of(*response) : response.status();
    const bool busy = response.ok() ? absl::IsUnavailable(status) : prepare().ok();
    return busy ? refused("{}", message_of(status)) : status;
  }

  // The server has taken whatever it answered for.
  Result<std::vector<std::string>> waiting() override { return std::vector<std::string>{}; }
  Status remove(const std::string& /*name*/) override { return ok(); }

  std::shared_ptr<Outbox> second_connection() override { return http_outbox(options_); }

 private:
  UrlOutboxOptions options_;
  HttpClient client_;
};

}  // namespace

std::unique_ptr<Outbox> http_outbox(UrlOutboxOptions options) {
  return std::make_unique<HttpOutbox>(std::move(options));
}

}  // namespace weir
