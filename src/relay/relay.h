// A Diode in real time, for many threads.
#pragma once

#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "base/environment.h"
#include "relay/courier.h"
#include "relay/diode.h"

namespace weir {

class Relay {
 public:
  static constexpr uint64_t kFileBytesMax = uint64_t{128} << 20;

  // A queue lies in nameless files in `spool_folder`, and does not survive a restart.
  Relay(Environment environment, std::string spool_folder, std::unique_ptr<Courier> courier);

  // Waits while a cap keeps the diode from taking the file. False after `patience`, or in a stall.
  bool take(std::string name, std::string contents, Duration patience);
  // Never waits.
  void take_datagrams(std::span<const std::string_view> datagrams);

  // Changes the keys given, all or none, and acts on "replay".
  Status change(boost::json::object changes);

  DiodeFaults faults() const;
  DiodeStats stats() const;

 private:
  void pump(const std::stop_token& stop);
  DiodeFile spool_if_queued(DiodeFile file);
  Result<DiodeFile> spool(const DiodeFile& file);

  Runtime& runtime_;
  FileSystem& fs_;
  const std::string spool_path_;
  const std::unique_ptr<Courier> courier_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  Diode diode_;
  std::shared_ptr<File> spool_;
  uint64_t spool_bytes_ = 0;
  Duration nap_min_{};
  std::jthread pump_;
};

}  // namespace weir
