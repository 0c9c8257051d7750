// Writes what a site needs to start: its secrets, and a self-contained folder for each node.
//
//     SITE/  admin.token  tokens  cluster.secret  link.key  authority.crt  authority.key
//     SITE/NODE/  weir.toml  tokens  cluster.secret  link.key  authority.crt  node.crt  node.key
//
// A secret that is already in SITE is kept, so writing again adds nodes or renews certificates
// without locking anyone out. Only the owner can read what is written.
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "link/format/keys.h"
#include "net/http.h"
#include "site/certificates.h"

namespace weir {

inline constexpr const char* kConfigFile = "weir.toml";

// By dotted key. A value is a string or a list of strings.
using SettingValues = std::map<std::string, boost::json::value>;

struct NodePlan {
  std::string name;
  std::string host;  // as the others reach it
  uint16_t port = 0;
  uint16_t peer_port = 0;  // zero for a node that has no peers
  uint16_t pg_port = 0;    // zero for none
  SettingValues settings;  // beyond and over those that follow from the above
  bool signs = true;       // whether it gets its plant's signing key

  std::string address(uint16_t of_port) const;
};

struct SitePlan {
  std::string name;
  std::vector<NodePlan> nodes;
  bool tls = true;
  std::map<std::string, std::string> files;  // for each node's folder, by name; "tokens" is needed

  std::string url(const NodePlan& node) const;
};

class SiteFolder {
 public:
  explicit SiteFolder(std::string path) : path_(std::move(path)) {}

  // The secret, which is also in NAME.token. What checks it is added to the site's tokens.
  Result<std::string> add_token(const std::string& name, Role role) const;
  // The contents of a tokens file with all that were added.
  Result<std::string> tokens() const;

  // Makes `plan` a plant that sends as `source`. The key returned is all that the office needs.
  Result<PublicKey> add_signing_key(const std::string& source, SitePlan& plan) const;

  // Refuses a plan that would drop a setting from a node that is here already, move its data,
  // or rename it or its source.
  Status check_keeps_settings(const SitePlan& plan) const;
  // Takes one step in the change of the site's authority and secret, and says what to do next.
  // Nodes of adjoining steps talk to each other, and a step may be repeated:
  //   trust   makes new ones in `next/`, which nodes then accept too;
  //   use     has the nodes show those;
  //   finish  drops the old ones.
  Result<std::string> rotate(const std::string& step, const SitePlan& plan) const;
  Status write_nodes(SitePlan plan) const;
  Status write(const std::string& name, std::string_view contents) const;

 private:
  Result<std::string> keep(const std::string& name,
                           const std::function<Result<std::string>()>& make) const;
  bool has(const std::string& name) const;
  // The folders with a secret and an authority that nodes accept. They show those of the first.
  std::vector<std::string> generations() const;
  Result<std::string> keep_secret(const std::string& generation) const;
  Result<Authority> keep_authority(const std::string& generation, const SitePlan& plan) const;
  Status certify(const SitePlan& plan, const NodePlan& node) const;

  std::string path_;
};

}  // namespace weir
