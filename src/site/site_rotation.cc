// A site's authority and secret, and their change without a stop.
#include <filesystem>

#include "base/file_system.h"
#include "base/hash.h"
#include "site/site.h"

namespace weir {
namespace {

const std::string kNext = "next/";
const std::string kNextIsShown = "next/in-use";

}  // namespace

bool SiteFolder::has(const std::string& name) const {
  return read_file(posix_file_system(), path_ + "/" + name).ok();
}

std::vector<std::string> SiteFolder::generations() const {
  if (has(kNextIsShown)) return {kNext, ""};
  if (has(kNext + "cluster.secret")) return {"", kNext};
  return {""};
}

Result<std::string> SiteFolder::keep_secret(const std::string& generation) const {
  return keep(generation + "cluster.secret", [] { return to_hex(secure_random(24)) + "\n"; });
}

Result<Authority> SiteFolder::keep_authority(const std::string& generation,
                                             const SitePlan& plan) const {
  Authority authority;
  WEIR_ASSIGN(authority.key, keep(generation + "authority.key", make_private_key));
  WEIR_ASSIGN(authority.certificate, keep(generation + "authority.crt", [&] {
                return make_authority_certificate(plan.name, authority.key);
              }));
  return authority;
}

Result<std::string> SiteFolder::rotate(const std::string& step, const SitePlan& plan) const {
  const std::string then = "Restart the nodes one by one with their new files";
  if (step == "trust") {
    if (has(kNextIsShown)) return refused("the new secret is in use. Go on with --rotate finish");
    WEIR_TRY(keep_secret(kNext).status());
    return fmt::format(
        "{}. Give every client {}/{}/authority.crt, which has both authorities. Then run --rotate "
        "use.\n",
        then, path_, plan.nodes.front().name);
  }
  if (step == "use") {
    if (generations().size() == 1) return refused("begin with --rotate trust");
    // Whoever had a node's key must not gain by the new certificate.
    for (const NodePlan& node : plan.nodes) {
      if (!plan.tls || has(kNextIsShown)) break;
      WEIR_ASSIGN(const std::string key, make_private_key());
      WEIR_TRY(write(node.name + "/node.key", key));
    }
    WEIR_TRY(write(kNextIsShown, ""));
    return then + ". Then run --rotate finish.\n";
  }
  if (step != "finish") return invalid("--rotate takes trust, use or finish");
  if (!has(kNextIsShown)) return refused("nodes still show the old secret. Run --rotate use first");
  for (const std::string name : {"cluster.secret", "authority.key", "authority.crt"}) {
    if (!has(kNext + name)) continue;
    WEIR_ASSIGN(const std::string contents,
                read_file(posix_file_system(), fmt::format("{}/{}{}", path_, kNext, name)));
    WEIR_TRY(write(name, contents));
  }
  // It goes at once, or what is left of it could pass for a later generation.
  WEIR_TRY(posix_file_system().rename(path_ + "/next", path_ + "/next.done"));
  std::error_code ignored;
  std::filesystem::remove_all(path_ + "/next.done", ignored);
  return then + ". The old authority and secret then count for nothing.\n";
}

}  // namespace weir
