// The settings that every Weir process has, read and checked.
#pragma once

#include <string>
#include <vector>

#include "base/log.h"
#include "base/settings.h"
#include "base/transport.h"
#include "net/listener.h"

namespace weir {

class CompanyCertificate;

// A member of this node's cluster, from the settings `peers.NAME.url` and `peers.NAME.http`.
struct Peer {
  NodeName name;
  std::string url;   // its peer port
  std::string http;  // its client port
};

struct NodeConfig {
  NodeName name;
  std::string data_folder;
  ListenOptions clients;
  ListenOptions peer_port;  // no address on a relay
  std::string pg_address;   // may be empty
  std::vector<Peer> peers;
  // A node shows its peers the first, and takes any. There are two while the secret is changed.
  std::vector<std::string> cluster_secrets;
  std::string tokens_file;
  std::string revoked_file;
  TlsFiles tls;
  std::shared_ptr<CompanyCertificate> company_certificate;  // may be null
  std::string webhook_url;                                  // may be empty
  log::Level log_level = log::Level::info;
  bool log_json = false;
};

// Reads the secrets and certificates that the settings name, and changes nothing. An error says
// which key and line to look at.
Result<NodeConfig> read_node_config(const Settings& settings);
// Only its `peers`. This opens no file.
Result<std::vector<Peer>> read_peers(const Settings& settings);

}  // namespace weir
