// A collector's state: for people, for Prometheus, and as samples for the office.
#pragma once

#include <boost/json/value.hpp>

#include "collect/service/collector_options.h"

namespace weir {

// From any thread.
class CollectorStatus {
 public:
  CollectorStatus(const CollectorOptions& options, const spool::Spool& spool, const Losses& losses)
      : options_(options), spool_(spool), losses_(losses) {}

  void note_sending(const Status& outcome);

  boost::json::value json() const;
  std::string metrics() const;
  std::string lines(int64_t now_ns) const;

 private:
  const CollectorOptions& options_;
  const spool::Spool& spool_;
  const Losses& losses_;
  mutable std::mutex mutex_;
  Status sending_;
};

}  // namespace weir
