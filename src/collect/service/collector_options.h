// A collector's config and point list, with the devices that they describe.
#pragma once

#include "base/settings.h"
#include "collect/device.h"
#include "collect/pmu_register.h"
#include "net/http_client.h"
#include "net/listener.h"

namespace weir {

struct CollectorOptions {
  std::string name;  // if it has one, it writes its own state to the plant
  std::vector<std::string> urls;
  Credentials credentials;
  std::string db;
  std::string spool_folder;
  uint64_t spool_bytes_max = 0;
  std::optional<ListenOptions> listen;
  std::string listen_token;
  std::vector<std::unique_ptr<Device>> devices;
  size_t point_count = 0;
  std::string catalog_draft;
};

// It opens no socket, and writes nothing. An error names the file and the line.
Result<CollectorOptions> read_collector_options(const Settings& settings,
                                                c37118::PmuRegister& pmus);

}  // namespace weir
