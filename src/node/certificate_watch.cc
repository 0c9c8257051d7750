#include "node/certificate_watch.h"

#include <fmt/ranges.h>

#include "base/wall.h"
#include "net/company_certificate.h"

namespace weir {
namespace {

constexpr Duration kWarnBefore = 30 * 24h;
// A renewal writes the certificate and its key one after the other.
constexpr int kFailuresExcused = 5;

}  // namespace

void CertificateWatch::read_again() {
  if (!config_.company_certificate) return;
  const Status read = config_.company_certificate->read();
  const std::scoped_lock lock(mutex_);
  read_ = read;
  failures_ = read.ok() ? 0 : std::min(failures_, kFailuresExcused) + 1;
}

std::vector<Alarm> CertificateWatch::alarms(int64_t wall_ns) const {
  std::vector<std::string> ending;
  const auto note = [&](const std::string& path, int64_t end_ns) {
    if (end_ns - kWarnBefore.count() <= wall_ns)
      ending.push_back(fmt::format("{} is valid until {}", path, format_wall(end_ns)));
  };
  if (config_.clients.tls) note(config_.tls.certificate, chain_end_ns(config_.clients.tls));
  if (config_.peer_port.tls) note(config_.tls.authority, authorities_end_ns(config_.peer_port.tls));
  if (const auto& company = config_.company_certificate)
    note(company->path(), chain_end_ns(company->context()));

  std::vector<Alarm> alarms;
  if (!ending.empty()) {
    alarms.push_back({"certificate_expiring", fmt::format("{}", fmt::join(ending, "; ")),
                      "Renew it. `weir init ... --update` renews a node's own certificate."});
  }
  const std::scoped_lock lock(mutex_);
  if (failures_ > kFailuresExcused) {
    alarms.push_back({"certificate_unusable", message_of(read_),
                      "The node goes on with the earlier certificate. Correct the files."});
  }
  return alarms;
}

}  // namespace weir
