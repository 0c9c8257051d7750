// The files into which an office node fetches the spans that its gateways offer, and from which
// they fetch spans back. None is synced or outlasts the process, since a gateway offers it again.
// Lives on the loop.
#pragma once

#include "base/environment.h"
#include "gateway/wan/messages.h"
#include "transfer/fetcher.h"

namespace weir::gateway {

class Staging {
 public:
  // Empties the folder.
  Staging(Environment environment, std::string folder, Door& door, transfer::Fetcher& fetcher);

  // Fetches the span from `holder`, unless an earlier offer has brought it, and puts it at the
  // door. `done` gets `lacks` if that has not ended within the offer's wait.
  void take(const std::string& gateway, transfer::Holder holder, PutSealed offer,
            Callback<Result<Outcome>> done);

  // Has the door fetch a span of the window, which that gateway may then fetch from here.
  void stage(const std::string& gateway, const std::string& source, const SpanId& span,
             Callback<Status> done);
  Result<transfer::Opener> lend(const std::string& gateway, const std::string& source,
                                const SpanId& span, uint64_t bytes);

 private:
  // No gateway can spoil what another sends.
  struct Key {
    std::string gateway;
    std::string source;
    SpanId span;

    auto operator<=>(const Key&) const = default;
  };
  class Hashes;
  struct Offered {
    PutSealed offer;  // the last
    std::shared_ptr<transfer::Sink> sink;
    std::shared_ptr<Hashes> hashes;
    transfer::Fetcher::Fetch fetch;
    bool is_at_the_door = false;
    Callback<Result<Outcome>> reply;
    std::optional<Result<Outcome>> untold;  // an end that came between two requests
    Duration used_at{};
    Lifetime replies;
  };
  struct Staged {
    std::string path;
    uint64_t lent_bytes = 0;
    Duration used_at{};
  };

  Duration now() const { return environment_.runtime.now(); }
  Status make_room_for(const SpanId& span);
  // It is random, since a file that an earlier process left may be the store's too.
  std::string new_path();
  Lane next_lane();
  void fetched(const Key& key, const Status& outcome);
  void put(Offered& offered, Checked checked);
  void end(Offered& offered, Result<Outcome> outcome);
  void discard(Offered& offered);
  void unstage(const SpanId& span, std::string path);
  void expire();

  Environment environment_;
  std::string folder_;
  Door& door_;
  transfer::Fetcher& fetcher_;
  std::map<Key, Offered> offered_;
  std::map<Key, Staged> staged_;
  uint64_t bytes_ = 0;  // once all are whole
  uint64_t files_ = 0;
  bool is_emptied_ = false;
  bool is_expiring_ = false;
};

}  // namespace weir::gateway
