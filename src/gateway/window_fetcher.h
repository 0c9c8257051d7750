// Gets from an office the spans of the plant's window that the solver needs and the cache lacks, as
// after the loss of a gateway's disk. The repeats would bring them too, but only as fast as the
// longest outage heals. Lives on the loop.
#pragma once

#include <list>

#include "gateway/chain_solver.h"
#include "gateway/courier.h"

namespace weir::gateway {

class WindowFetcher {
 public:
  WindowFetcher(Environment environment, std::string source, std::string folder,
                ChainSolver& solver)
      : environment_(environment),
        source_(std::move(source)),
        folder_(std::move(folder)),
        solver_(solver) {}

  // Begins as many fetches as may run at once. Each that succeeds begins the next.
  void fetch(const std::list<Courier>& couriers);

 private:
  enum class Folder : uint8_t { unready, preparing, ready };

  void prepare_folder();
  void fetch(const SpanId& span, Door& door, const std::list<Courier>& couriers);

  Environment environment_;
  std::string source_;
  std::string folder_;
  ChainSolver& solver_;
  Folder state_ = Folder::unready;
  std::map<SpanId, Duration> tried_;  // and when each may be tried again
  size_t under_way_ = 0;
};

}  // namespace weir::gateway
