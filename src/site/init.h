// `weir init`: a real site's folder, from the names of its machines.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "link/format/keys.h"

namespace weir {

struct InitOptions {
  std::string folder;
  // HOST takes port 8086 for clients, 8087 for peers and, at the office, 5432 for PostgreSQL.
  // HOST:PORT takes that port and the next two.
  std::vector<std::string> hosts;
  std::string data_folder;             // on each machine; a node uses a subfolder of its name
  std::vector<std::string> overrides;  // KEY=VALUE, for every node's file
  std::vector<std::string> copies;     // files to put in every node's folder
  bool plaintext = false;
  bool update = false;  // the folder may hold a site already
  std::string rotate;   // a step of SiteFolder::rotate, or empty
};

// From SOURCE=KEY, or from the path of the SOURCE.pub that a plant's init wrote.
Result<std::pair<std::string, PublicKey>> read_source(const std::string& argument);

// Each returns what to tell the technician. On a mistake in the options, nothing is written.
Result<std::string> init_plant(const InitOptions& options, const std::string& source,
                               const std::vector<std::string>& outboxes, bool has_gateway);
// Each source is as `read_source` takes it. `zones` has one for each host, or is empty.
Result<std::string> init_office(const InitOptions& options, const std::vector<std::string>& sources,
                                const std::vector<std::string>& zones);
Result<std::string> init_relay(const InitOptions& options);

// Each list has one entry for an office, which begins with a name for it and `=`.
struct FedOffices {
  std::vector<std::string> hosts;  // HOST, HOST:PORT or a URL, with commas between
  std::vector<std::string> token_files;
  std::vector<std::string> authority_files;  // none for an office without TLS
};
Result<std::string> init_gateway(const InitOptions& options, const FedOffices& offices);

}  // namespace weir
