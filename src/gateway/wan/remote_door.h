// The door of an office at the far end of a WAN. Heads and live spans go first, and sealed spans
// take what that leaves of the WAN. Each chain has its share of both. Lives on the loop.
#pragma once

#include "gateway/wan/arrival_sender.h"
#include "gateway/wan/span_offers.h"
#include "transfer/fetcher.h"

namespace weir::gateway {

class RemoteDoor final : public Door {
 public:
  // `folder` is for this office alone. As OfficeView, call it before the loop runs.
  RemoteDoor(Environment environment, Line& line, const std::string& folder);

  std::vector<std::string> sources() const override;
  bool knows_sources() const override { return view_.knows_keys(); }
  const Stock* stock(const std::string& source) const override { return view_.stock(source); }
  void hear(Arrival arrival, const FileHead* checked) override;
  void hear_in_order(std::vector<Arrival> arrivals) override;
  void note(const std::string& source, Progress progress) override;
  void ask(const std::string& source, std::vector<SpanQuestion> spans,
           Callback<Result<std::vector<Need>>> done) override;
  void put(const std::string& source, LiveSpan span, Checked checked,
           Callback<Result<Need>> done) override;
  void put(const std::string& source, SpanProof proof, std::string path, Checked checked,
           Callback<Result<Need>> done) override;
  void fetch(const std::string& source, SpanId span, std::string path,
             Callback<Status> done) override;

  // The gateway's own, which the office shows too.
  void set_alarms(std::vector<Alarm> alarms) { alarms_ = std::move(alarms); }

  OfficeView& view() const { return view_; }
  const Line& line() const { return line_; }

 private:
  struct Call {
    std::string source;
    uint64_t paced_bytes = 0;
    Task begin;
  };
  // Of one chain.
  struct Calls {
    size_t under_way = 0;
    LivePace pace;
  };

  // For those that wait for the replicas.
  template <class Request>
  void queue(const std::string& source, const Request& request,
             Callback<Result<typename Request::Reply>> done);
  void begin_queued();

  Runtime& runtime_;
  Line& line_;
  FileSystem& fs_;
  mutable OfficeView view_;  // asking for a stock makes it watch that chain
  ArrivalSender arrivals_;
  SpanOffers offers_;
  transfer::Fetcher fetcher_;
  std::list<transfer::Fetcher::Fetch> fetches_;
  std::map<std::string, std::string> last_heads_;  // by source
  std::list<Call> queued_;
  std::map<std::string, Calls> calls_;
  size_t calls_under_way_ = 0;
  std::vector<Alarm> alarms_;
};

}  // namespace weir::gateway
