// The relay's near end: folders whose files it takes, oldest first.
#pragma once

#include <set>
#include <string>
#include <thread>
#include <vector>

#include "relay/relay.h"

namespace weir {

// Leaves alone subfolders, and names that start with "." or end in ".tmp".
class Inbox {
 public:
  Inbox(Environment environment, std::vector<std::string> folders, Relay& relay);
  Inbox(const Inbox&) = delete;
  ~Inbox();

 private:
  void watch(const std::stop_token& stop);
  void wait_for_arrival();
  void scan();
  // False if the file must wait for a later scan.
  bool offer_held();
  bool offer(const std::string& path);

  Runtime& runtime_;
  FileSystem& fs_;
  const std::vector<std::string> folders_;
  Relay& relay_;
  const int notifications_;
  std::set<std::string> last_found_;
  std::set<std::string> left_behind_;  // taken, but not deleted
  // A path and its bytes. Where nothing is deleted, a plant removes what has been read, so a file
  // that was read just before a stall must outlast it here.
  std::optional<std::pair<std::string, std::string>> held_;
  std::jthread watcher_;
};

}  // namespace weir
