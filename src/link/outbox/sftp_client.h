// The few requests of SFTP, version 3, that an outbox needs. libssh 0.10 has them too, but waits a
// round trip for each 32 kB that it writes.
#pragma once

#include "link/outbox/ssh_channel.h"

namespace weir {

// Methods block. After any failure but `not_found` or `forbidden`, it is of no use.
class SftpClient {
 public:
  static Result<SftpClient> open(std::unique_ptr<SshChannel> channel);

  Status write(const std::string& path, const std::vector<SharedBytes>& pieces);
  Status rename(const std::string& from, const std::string& to);
  Status remove(const std::string& path);
  // Sets its access time to zero. False if the server will not, which is no failure.
  bool mark_unread(const std::string& path);
  // A file is `read` if it has an access time.
  Result<std::vector<OutboxFile>> list(const std::string& folder);

 private:
  enum class Type : uint8_t;

  explicit SftpClient(std::unique_ptr<SshChannel> channel) : channel_(std::move(channel)) {}

  Status write_and_close(const std::string& handle, const std::vector<SharedBytes>& pieces);
  Status send(Type type, std::string_view fields);
  Result<std::string> receive(Type wanted);
  Result<std::string> call(Type type, std::string_view fields, Type wanted);

  std::unique_ptr<SshChannel> channel_;
  size_t unanswered_ = 0;
  uint32_t next_id_ = 3;  // the first packet has the version in that place
};

}  // namespace weir
