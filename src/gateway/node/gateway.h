// A gateway as a node of its own (docs/operate/gateway.md). It runs whole on a simulated machine:
//
//     Gateway gateway(machine.environment(), {.data_folder = "/data"}, {{"main", &line}});
//     gateway.take({.file = bytes});
//
// Make it before the loop runs. Every method runs on the loop, and it must outlive the loop's
// tasks.
#pragma once

#include "base/disk_delays.h"
#include "gateway/engine.h"
#include "gateway/reception/reception.h"
#include "gateway/wan/remote_door.h"

namespace weir::gateway {

struct GatewayOptions {
  std::string data_folder;
  LandingOptions landing;
  Duration keep = 30 * 24h;
  uint64_t cache_bytes_max = UINT64_MAX;
  uint64_t spool_bytes_max = uint64_t{64} << 30;
  uint64_t too_new_bytes_max = uint64_t{4} << 30;
  Duration silence = 10s;
  size_t solver_threads = 1;
};

// For `GET /status`.
struct GatewayStatus {
  struct Delivery {
    std::string refusal;  // empty while the office takes the chain
    std::string node;     // the URL in use, if any
    uint64_t waiting_bytes = 0;
  };
  struct Chain {
    std::optional<Duration> silent_for;
    bool is_retired = false;
    Position newest;
    uint64_t cache_bytes = 0;
    Duration cache_reach{};      // in the plant's log time
    uint64_t solving_bytes = 0;  // with the files that wait for an office to know their key
    std::map<std::string, Delivery> offices;  // those that have enrolled it
  };
  struct Office {
    Duration unreached_for{};
    std::string fault;  // why it is not reached
    uint64_t sent_bytes = 0;
  };

  std::map<std::string, Chain> chains;
  std::map<std::string, Office> offices;
  std::map<std::string, uint64_t> files;  // by outcome
  uint64_t received_bytes = 0;
  DiskSpace disk;
};

class Gateway {
 public:
  // The lines are by the offices' names, and must outlive it.
  Gateway(Environment environment, GatewayOptions options,
          const std::map<std::string, Line*>& lines);

  void take(Offer offer) { reception_.take(std::move(offer)); }
  // Alarms from outside the loop, which it shows as its own.
  void report_too(std::function<std::vector<Alarm>()> alarms) { more_alarms_ = std::move(alarms); }

  const Engine& engine() const { return engine_; }
  GatewayStatus status() const;
  // By source, or by "" for the rest.
  std::vector<std::pair<std::string, Alarm>> alarms() const;
  void report(Metrics& metrics) const;

 private:
  using Doors = std::map<std::string, RemoteDoor>;

  void start();
  void tick();
  void update_keys();
  bool reaches_every_office() const;
  void route(const UploadPtr& upload);
  std::vector<Alarm> own_alarms() const;

  Environment environment_;
  GatewayOptions options_;
  std::function<std::vector<Alarm>()> more_alarms_;
  Doors doors_;
  Reception reception_;
  Engine engine_;
  DiskJudge disk_judge_;
  std::vector<Alarm> old_queue_alarms_;
  std::vector<uint64_t> keys_digests_;
  Duration started_at_;
  Duration stranger_seen_at_ = started_at_ - 1h;
  Duration stranger_waits_until_{};
};

}  // namespace weir::gateway
