// Gives libssh2 a known_hosts file in the form that it needs, whichever way the file was saved.
#pragma once

#include <string>

namespace weir {

// The keys that `text` has for `host` and `port`, one a line, each under the name `host` alone.
//
// libssh2 gives up at the first line that it cannot parse, and takes a carriage return for part of
// a key. It knows no wildcards, and minds a name's case. libcurl asks the server for the kind of
// key that comes first, and takes any hashed name for the server's. And libssh2 1.10 checks an RSA
// key only by SHA-1, which servers no longer offer. So this picks the host's keys itself, and puts
// those of wildcards after its own, and RSA keys last.
std::string plain_known_hosts(std::string_view text, std::string_view host, std::string_view port);

// A file with the result of that, which lasts as long as this object.
class KnownHosts {
 public:
  KnownHosts(std::string path, std::string host, std::string port);
  KnownHosts(const KnownHosts&) = delete;
  ~KnownHosts();

  // Of the copy, made anew, or of the original if that fails.
  std::string path() const;
  // Puts another key first from now on, for a server that has none of the first one's kind.
  void prefer_next() { ++first_; }

 private:
  std::string path_;
  std::string host_;
  std::string port_;
  int copy_;
  size_t first_ = 0;
};

}  // namespace weir
