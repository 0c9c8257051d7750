// Outboxes on a server: the near side of a diode that hosts its own share.
#pragma once

#include "link/outbox/outbox.h"

namespace weir {

struct UrlOutboxOptions {
  std::string url;          // of a folder; may name a user, but no password
  std::string node;         // makes the name of the file being uploaded this node's own
  std::string secret;       // a token for HTTP; a password for FTP and SFTP
  std::string authority;    // PEM file for https, ftps and ftpes; the system's authorities if empty
  std::string known_hosts;  // OpenSSH's format; SFTP talks to no server that is not in it
  std::string ssh_key;      // private key file for SFTP
};

// PUT to URL/NAME. The server holds a request, or answers 503, while the diode takes nothing.
std::unique_ptr<Outbox> http_outbox(UrlOutboxOptions options);

// ftp, ftps, ftpes or sftp: uploads under a hidden name, then renames.
Result<std::unique_ptr<Outbox>> file_server_outbox(UrlOutboxOptions options);

}  // namespace weir
