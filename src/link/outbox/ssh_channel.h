// A connection to an SSH server's SFTP subsystem, by libssh.
#pragma once

#include <functional>

#include "link/outbox/url_outbox.h"

struct ssh_session_struct;
struct ssh_channel_struct;

namespace weir {

// Methods block, and fail once nothing has moved for ten seconds. It is of no use after a failure.
class SshChannel {
 public:
  // A server shows one key, of the first kind that it is asked for. `attempt` picks which of the
  // known kinds that is, so that a retired key in known_hosts hides no other for long.
  static Result<std::unique_ptr<SshChannel>> open(const UrlOutboxOptions& options, size_t attempt);
  SshChannel(const SshChannel&) = delete;
  ~SshChannel();

  Status write(std::string_view bytes);
  Result<std::string> read(size_t size);

 private:
  SshChannel();

  Status connect(const std::string& address, const std::string& port, const std::string& kinds);
  Status log_in(const UrlOutboxOptions& options);
  Status log_in_by_key(const UrlOutboxOptions& options);
  Status log_in_by_password(const std::string& password);
  // Repeats a call of libssh's for as long as it gives `again`, and returns what it then gives.
  Result<int> finish(const std::function<int()>& call, int again);
  Status succeed(const std::function<int()>& call);
  Status error() const;

  ssh_session_struct* session_;
  ssh_channel_struct* channel_ = nullptr;  // the session owns it
};

}  // namespace weir
