#pragma once

#include <optional>

#include "base/settings.h"
#include "net/address.h"
#include "net/http_client.h"

namespace weir {

struct RelayOptions {
  std::vector<std::string> inbox;
  std::optional<Address> udp;      // with it, the relay passes datagrams and no files
  std::vector<Address> listeners;  // where datagrams go
  std::vector<std::string> urls;   // where files go; if there are none, to `folder`
  std::string folder;
  Credentials credentials;
};

// Reads the files that the settings name, and changes nothing.
Result<RelayOptions> read_relay_options(const Settings& settings);

// Runs a relay process. Returns only if it cannot serve.
Status run_relay(Settings settings);

}  // namespace weir
