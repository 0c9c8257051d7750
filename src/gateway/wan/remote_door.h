// The door of an office at the far end of a WAN. Heads and live spans of all chains leave at once,
// in shared requests. Sealed spans take what that leaves of the WAN. Lives on the loop.
#pragma once

#include "gateway/wan/office_view.h"
#include "gateway/wan/span_transfers.h"

namespace weir::gateway {

class RemoteDoor final : public Door {
 public:
  // `folder` is for this office alone. As OfficeView, call it before the loop runs.
  RemoteDoor(Environment environment, const std::string& office, Line& line,
             const std::string& folder);

  std::vector<std::string> sources() const override;
  const Stock* stock(const std::string& source) const override { return view_.stock(source); }
  void hear(Arrival arrival, const FileHead* checked) override;
  void note(const std::string& source, Progress progress) override;
  void ask(const std::string& source, std::vector<SpanQuestion> spans,
           Callback<Result<std::vector<Need>>> done) override;
  void put(const std::string& source, LiveSpan span, Checked checked,
           Callback<Result<Need>> done) override;
  void put(const std::string& source, SpanProof proof, std::string path, Checked checked,
           Callback<Result<Need>> done) override;
  void fetch(const std::string& source, SpanId span, std::string path,
             Callback<Status> done) override;

  void pass_file(const std::string& source, const PassFile& file, Callback<Status> done);
  // The gateway's own, which the office shows too.
  void set_alarms(std::vector<Alarm> alarms) { alarms_ = std::move(alarms); }

  OfficeView& view() const { return view_; }
  const Line& line() const { return line_; }

 private:
  // For one node.
  struct Arrivals {
    std::deque<Arrival> waiting;
    uint64_t waiting_bytes = 0;
    size_t under_way = 0;
  };

  void tell(size_t node);
  // For those that wait for the replicas.
  template <class Request>
  void queue(const std::string& source, std::optional<size_t> node, const Request& request,
             Callback<Result<typename Request::Reply>> done);
  void begin_queued();

  Runtime& runtime_;
  Line& line_;
  SpanTransfers transfers_;
  mutable OfficeView view_;  // asking for a stock makes it watch that chain
  std::vector<Arrivals> arrivals_;
  std::deque<Task> queued_;
  size_t calls_under_way_ = 0;
  std::vector<Alarm> alarms_;
};

}  // namespace weir::gateway
