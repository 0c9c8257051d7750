#include <set>

#include "link/outbox/server_outbox.h"
#include "link/outbox/sftp_client.h"

namespace weir {
namespace {

// A server may lock out an address that keeps failing to log in.
constexpr Duration kLoginPause = 1s;

class SftpOutbox final : public ServerOutbox {
 public:
  SftpOutbox(UrlOutboxOptions options, std::string folder)
      : ServerOutbox(options.node), options_(std::move(options)), folder_(std::move(folder)) {}

  Result<std::vector<std::string>> waiting() override {
    std::vector<std::string> names;
    WEIR_TRY(with_client([&]() -> Status {
      WEIR_ASSIGN(const std::vector<OutboxFile> files, client_->list(folder_));
      read_.clear();
      for (const OutboxFile& file : files) {
        if (!file.name.ends_with(kDiodeFileSuffix)) continue;
        names.push_back(file.name);
        if (file.read && marks_) read_.insert(file.name);
      }
      return ok();
    }));
    return names;
  }

  bool has_been_read(const std::string& name) override { return read_.contains(name); }

  Status remove(const std::string& name) override {
    return with_client([&] { return client_->remove(folder_ + name); });
  }

 private:
  using Clock = std::chrono::steady_clock;

  Status with_client(const std::function<Status()>& work) {
    if (!client_ && Clock::now() >= log_in_at_) {
      log_in_at_ = Clock::now() + kLoginPause;
      outcome_ = log_in();
    }
    if (client_) outcome_ = work();
    if (!outcome_.ok() && !absl::IsNotFound(outcome_) && !absl::IsPermissionDenied(outcome_)) {
      client_.reset();
    }
    return at(options_.url, outcome_);
  }

  Status log_in() {
    Result<std::unique_ptr<SshChannel>> channel = SshChannel::open(options_, failed_logins_);
    failed_logins_ += channel.ok() ? 0 : 1;
    WEIR_TRY(channel.status());
    WEIR_ASSIGN(client_, SftpClient::open(*std::move(channel)));
    may_be_staged_ = true;
    return ok();
  }

  Status upload(const std::string& first_name, const std::string& name,
                const std::vector<SharedBytes>& pieces) override {
    return with_client([&]() -> Status {
      const std::string path = folder_ + first_name;
      // Some servers let no file be overwritten.
      if (first_name == staged() && std::exchange(may_be_staged_, false)) {
        client_->remove(path).IgnoreError();
      }
      const Status written = client_->write(path, pieces);
      may_be_staged_ |= !written.ok();
      // A session holds on to its root, which may have been replaced.
      WEIR_TRY(absl::IsNotFound(written) ? unavailable("no such folder") : written);
      marks_ = options_.is_mirrored && client_->mark_unread(path);
      return name == first_name ? ok() : client_->rename(path, folder_ + name);
    });
  }

  const UrlOutboxOptions options_;
  const std::string folder_;
  std::optional<SftpClient> client_;
  Status outcome_;  // the latest
  Clock::time_point log_in_at_;
  size_t failed_logins_ = 0;
  bool may_be_staged_ = true;
  bool marks_ = false;  // whether the server lets the access time be set
  std::set<std::string> read_;
};

}  // namespace

Result<std::unique_ptr<Outbox>> sftp_outbox(UrlOutboxOptions options) {
  WEIR_ASSIGN(ServerUrl url, parse_server_url(options.url));
  if (url.path.starts_with("/~/")) url.path.replace(0, 2, ".");
  if (options.known_hosts.empty()) {
    return invalid("SFTP needs the server's host key, in the file that link.known_hosts names");
  }
  return std::make_unique<SftpOutbox>(std::move(options), std::move(url.path));
}

}  // namespace weir
