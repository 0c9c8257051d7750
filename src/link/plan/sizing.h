// What each machine needs for a workload: the second half of `weir plan` (docs/start/sizing.md).
#pragma once

#include "link/plan/forecast.h"

namespace weir {

struct Fleet {
  double office_nodes = 6;
  double office_years = 1;  // of data that the office keeps
  double plant_days = 30;
};

// Sizes are in bytes, and rates in bytes a second.
struct Sizing {
  struct PlantNode {
    double disk = 0;
    double memory = 0;
    double disk_reads = 0;  // while it leads, unless it has `page_cache` more memory
    double page_cache = 0;
    double from_collectors = 0;
    double to_peers = 0;  // while it leads
    double to_diode = 0;  // likewise, and all of it through the outbox
  };
  // The busiest one. In a catch-up, all chains catch up at once.
  struct OfficeNode {
    double diodes = 0;
    double replicas = 0;
    double disk = 0;
    double disk_for_link = 0;  // the part of `disk` for the window as sent, and unsolved packets
    double disk_to_heal = 0;   // the part for its share of the chains of a node that is lost
    double memory = 0;
    double page_cache = 0;  // spares a catch-up from reading the disk
    double cores = 0;
    double from_diodes = 0;
    double catch_up_in = 0;  // from diodes and peers
    double catch_up_out = 0;
    double catch_up_writes = 0;
  };

  // Of one diode.
  struct Gateway {
    double disk = 0;  // with its default cache
    double least_disk = 0;
    double memory = 0;
    double cores = 0;
    double to_office = 0;
  };

  PlantNode plant;
  Gateway gateway;
  OfficeNode office;
  double office_bytes_per_year = 0;  // all copies
  double office_from_diodes = 0;     // all links
};

// How soon after the longest outage an office is current, if its gateway reaches it at this rate.
// Empty if that is too little for the live data.
std::optional<Duration> catch_up_through(double wan_bytes_per_s, const Workload& workload,
                                         const Forecast& made);

Sizing size_machines(const Workload& workload, const Forecast& made, const Fleet& fleet);

}  // namespace weir
