// Writes a Generator's samples to a plant as they fall due, as collectors would: a batch at a time,
// each sent again, to the next node, until it is acknowledged.
#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "demo/ledger.h"
#include "net/http_client.h"

namespace weir {

struct DriveOptions {
  std::vector<std::string> urls;
  Credentials credentials;
  std::string db;
  LoadShape shape;        // a start in the past is caught up on as fast as the plant allows
  Duration length{};      // of the samples' time; zero for no end
  Duration batch = 50ms;  // how much of that time goes in one request
  uint32_t collectors = 1;
};

class Driver {
 public:
  // Starts writing.
  explicit Driver(DriveOptions options);

  // A batch that is on its way gets a few seconds more.
  void request_stop();
  bool finished() const { return running_ == 0; }
  uint64_t samples_acknowledged() const { return samples_; }

  // Waits for the end. An error means that the ledger may not be all that the plant holds.
  Status join();
  // After `join`. docs/start/demo.md lists the keys.
  boost::json::object report() const;

 private:
  Status collect(Collector collector, const std::stop_token& stop);
  Status write(HttpClient& client, size_t& node, const std::string& lines,
               const std::stop_token& stop);
  void note(Duration until_acknowledged, Duration behind);

  const DriveOptions options_;
  const Generator generator_;
  LoadLedger ledger_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  const int64_t began_wall_ns_;
  std::atomic<uint32_t> running_;
  std::atomic<uint64_t> samples_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> retries_ = 0;

  std::mutex mutex_;
  std::map<int64_t, uint64_t> requests_by_ack_us_;  // to three significant digits
  Duration behind_max_{};
  Duration elapsed_{};
  Status outcome_;
  std::vector<std::jthread> threads_;
};

}  // namespace weir
