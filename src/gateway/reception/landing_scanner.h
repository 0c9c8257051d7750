// Looks at the folder that a diode writes to, and says which of Weir's files seem finished. Names
// only order the work; they decide nothing. Blocks, and belongs to one lane.
//
// A diode may write under the final name. Then a file is shorter than its head says, or has its
// full size from the start, with zeros where its bytes have yet to come. Either is damaged only
// once it has stopped changing.
#pragma once

#include <map>

#include "base/environment.h"
#include "gateway/reception/landing_options.h"

namespace weir::gateway {

struct LandedFile {
  std::string name;
  std::string source;    // as it claims, if its head can be read
  bool settled = false;  // it has not changed for so long that it is taken as it is
};

class LandingScanner {
 public:
  // More new files than this at once are a backlog.
  static constexpr size_t kFreshFilesMax = 256;

  struct Scan {
    Status status;  // of the folder, or of a file that is stuck in it
    std::vector<LandedFile> fresh;
    std::vector<LandedFile> backlog;
    Duration took{};
  };

  LandingScanner(Environment environment, LandingOptions options)
      : runtime_(environment.runtime), fs_(environment.fs), options_(std::move(options)) {}

  // Gives each file once, until one of the calls below says what became of it.
  Scan scan();

  // It has been removed. A diode may use the name again.
  void forget(const std::string& name) { entries_.erase(name); }
  // Some of its packets were wrong. It is given again once it has changed, or has settled.
  void watch(const std::string& name);
  // Starts or ends the time after which a file that cannot be read or removed is an alarm.
  void note(const std::string& name, const Status& outcome);

 private:
  struct Entry {
    std::string source;
    bool backlog = false;
    bool passed_on = false;
    bool foreign = false;
    std::optional<uint64_t> seen;  // a checksum of what was last seen of it
    Duration changed_at{};
    std::optional<Duration> watched_at;
    std::optional<Duration> look_at;
    bool changed_since_taken = false;
    Status fault;
    Duration failed_at{};
  };

  void note(Entry& entry, const Status& outcome);
  Result<bool> is_ready(const std::string& name, Entry& entry);
  bool has_settled(const Entry& entry) const;

  Runtime& runtime_;
  FileSystem& fs_;
  LandingOptions options_;
  bool made_folder_ = false;
  std::map<std::string, Entry> entries_;
};

}  // namespace weir::gateway
