// The settings `gateway.*` and `offices.*` (docs/operate/gateway.md).
#pragma once

#include "base/settings.h"
#include "gateway/node/gateway.h"
#include "net/http_client.h"

namespace weir::gateway {

struct OfficeAddress {
  std::vector<std::string> urls;
  Credentials credentials;
};

struct GatewaySettings {
  GatewayOptions options;
  std::map<std::string, OfficeAddress> offices;
};

// An error names the key and its line.
Result<GatewaySettings> read_gateway_settings(const Settings& settings,
                                              const std::string& data_folder);

}  // namespace weir::gateway
