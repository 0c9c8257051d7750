// Outboxes on a server: the near side of a diode that hosts its own share.
#pragma once

#include <optional>

#include "base/time.h"
#include "link/outbox/outbox.h"

namespace weir {

struct UrlOutboxOptions {
  std::string url;          // of a folder; may name a user, but no password
  std::string node;         // makes the name of the file being uploaded this node's own
  std::string secret;       // a token for HTTP; a password for FTP and SFTP
  std::string authority;    // PEM file for https, ftps and ftpes; the system's authorities if empty
  std::string known_hosts;  // OpenSSH's format; SFTP talks to no server that is not in it
  std::string ssh_key;      // private key file for SFTP
  bool is_mirrored = false;  // the diode never deletes, so its reads are looked for
};

struct ServerUrl {
  std::string user;
  std::string host;  // an IPv6 address has no brackets here
  std::optional<uint16_t> port;
  std::string path;
};
// Refuses one that has a password.
Result<ServerUrl> parse_server_url(const std::string& url);

// An FTP or SFTP connection is given up once nothing has moved for this long.
inline constexpr Duration kServerStillMax = 10s;

// PUT to URL/NAME. The server holds a request, or answers 503, while the diode takes nothing.
std::unique_ptr<Outbox> http_outbox(UrlOutboxOptions options);

// See ServerOutbox. The first is for ftp, ftps and ftpes.
Result<std::unique_ptr<Outbox>> ftp_outbox(UrlOutboxOptions options);
Result<std::unique_ptr<Outbox>> sftp_outbox(UrlOutboxOptions options);

}  // namespace weir
