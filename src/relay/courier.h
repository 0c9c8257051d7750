// The relay's far end. It reports nothing back: a file that it cannot place is lost.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/environment.h"
#include "net/address.h"
#include "net/http_client.h"
#include "relay/diode.h"

namespace weir {

class Courier {
 public:
  // Four seconds at 1 Gbit/s. A file that would take the undelivered bytes past this is lost.
  static constexpr uint64_t kBacklogBytesMax = 512'000'000;

  virtual ~Courier() = default;

  // Never waits. Called from one thread.
  virtual void deliver(DiodeFile file, const DiodeFaults& faults) = 0;
  // Follows the files that are due at one moment.
  virtual void flush() {}
};

// Each file appears whole, unless the faults say `slow_write_ms`. Must outlive the runtime's tasks.
std::unique_ptr<Courier> make_folder_courier(Environment environment, std::string folder);

// Uploads to one of `urls` at a time: the first that takes files.
std::unique_ptr<Courier> make_upload_courier(const std::vector<std::string>& urls,
                                             const Credentials& credentials);

// Sends each file as one datagram to all of `addresses`, as a switch behind a diode would.
Result<std::unique_ptr<Courier>> make_datagram_courier(const std::vector<Address>& addresses);

}  // namespace weir
