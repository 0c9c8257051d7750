#include "net/s3_client.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <boost/property_tree/xml_parser.hpp>
#include <optional>
#include <sstream>
#include <thread>

#include "base/printable.h"

namespace weir::s3 {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kAnswerWithin = 8s;
// A store may take a while to sync an upload, or to join its parts.
constexpr Duration kUploadAnswerWithin = 60s;
constexpr size_t kLargeUploadBytes = 64 << 10;
constexpr std::array<Duration, 6> kPauses = {0ms, 50ms, 300ms, 2s, 2s, 3s};

// For how long a call is repeated. A kept connection may have been closed, and a store that
// throttles asks for more time than one that fails.
Duration patience_after(const Result<HttpResponse>& answer) {
  if (!answer.ok()) return kAnswerWithin / 4;
  if (answer->status < 400) return 0s;
  const std::string code = parse_xml(answer->body).get("Error.Code", "");
  if (answer->status == 408 || code == "RequestTimeout") return Duration::max();
  if (answer->status == 429 || code == "SlowDown") return kAnswerWithin;
  return answer->status >= 500 ? kAnswerWithin / 4 : 0s;
}

// Notes when the upload last took some of it.
class WatchedFile final : public File {
 public:
  WatchedFile(const File& file, Clock::time_point& read_at) : file_(file), read_at_(read_at) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    read_at_ = Clock::now();
    return file_.read_into(offset, out, size);
  }
  Result<uint64_t> size() const override { return file_.size(); }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return sync(); }
  Status truncate(uint64_t /*size*/) override { return sync(); }
  Status sync() override { return refused("an upload is only read"); }

 private:
  const File& file_;
  Clock::time_point& read_at_;
};

// The checksum that every store knows, and that a bucket with locks demands.
std::string content_md5(std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  WEIR_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, EVP_md5(), nullptr) == 1);
  return absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), size});
}

}  // namespace

Xml parse_xml(const std::string& text) {
  std::istringstream in(text);
  Xml tree;
  try {
    boost::property_tree::read_xml(in, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

Result<HttpResponse> Client::put(const std::string& url, std::string bytes) {
  const std::string md5 = content_md5(bytes);
  const std::shared_ptr<const File> file = file_of(std::move(bytes));
  return ask({.method = "PUT", .url = url, .headers = {{"Content-MD5", md5}}, .file = file.get()});
}

// Every byte that is read has a checksum of its own.
Result<HttpResponse> Client::ask(HttpCall call) {
  const Result<S3Key> key = options_.key();
  if (!key.ok()) return unavailable("{}", message_of(key.status()));
  call.headers["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD";
  if (!key->session_token.empty()) call.headers["x-amz-security-token"] = key->session_token;
  call.signed_for = fmt::format("aws:amz:{}:s3", options_.region);
  call.signing_key = key->id + ":" + key->secret;
  const auto began = Clock::now();
  Result<HttpResponse> answer;
  for (const Duration pause : kPauses) {
    const Duration waited = Clock::now() - began + pause;
    if (pause > 0ms && waited > patience_after(answer)) break;
    std::this_thread::sleep_for(pause);
    answer = ask_once(call);
  }
  return !answer.ok() || answer->status / 100 == 2 ? answer : failure_in(*answer);
}

Result<HttpResponse> Client::ask_once(HttpCall call) {
  std::unique_ptr<HttpClient> client;
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    client = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!client)
    client = std::make_unique<HttpClient>(Credentials{.tls = {.authority = options_.authority}});
  const bool is_upload = call.method == "POST" ||
                         (call.file != nullptr && call.file->size().value() >= kLargeUploadBytes);
  const Duration silence_max = is_upload ? kUploadAnswerWithin : kAnswerWithin;
  Clock::time_point moved_at = Clock::now();
  std::optional<WatchedFile> watched;
  if (call.file != nullptr) call.file = &watched.emplace(*call.file, moved_at);
  std::string body;
  call.sink = [&](std::string_view bytes) {
    moved_at = Clock::now();
    body += bytes;
    return ok();
  };
  call.timeout = 0s;
  call.cancelled = [&] { return Clock::now() - moved_at > silence_max; };
  Result<HttpResponse> answer = client->call(call);
  if (answer.ok()) answer->body += body;
  if (!answer.ok() && call.cancelled()) {
    answer = unavailable("{} has been silent for {} s", bucket_url_, silence_max / 1s);
  }
  const std::lock_guard lock(mutex_);
  idle_.push_back(std::move(client));
  return answer;
}

Status Client::failure_in(const HttpResponse& answer) const {
  const Xml error = parse_xml(answer.body);
  const std::string code = error.get("Error.Code", "");
  if (code == "NoSuchKey" || code == "NoSuchUpload") return not_found("there is no such object");
  if (answer.status == 416) return corrupt("it ends too soon");
  return unavailable("{} answers {} {} {}", bucket_url_, answer.status, printable(code),
                     printable(error.get("Error.Message", "")));
}

}  // namespace weir::s3
