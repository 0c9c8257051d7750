// What a SQL worker sends to a replica. Each input is one request, which a real scan service
// answers over a loopback port. Whatever was asked, a worker must be able to read the answer.

#include "fuzz/target.h"
#include "query/names/numbering.h"
#include "query/remote/replica_links.h"
#include "query/test_replica.h"

namespace weir::fuzz {
namespace {

using namespace test_query;

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr Duration kPatience = 50s;

Chain make_chain() {
  Chain chain(3);
  chain.add_random(20);
  test_store::Tick tick;
  for (int64_t row = 0; row < 300; ++row) {
    tick.writes.push_back(whole("meter,bay=1", row * kSecondNs, row * 7 % 1000));
    tick.writes.push_back(real("feeder,bay=2", row * kSecondNs, static_cast<double>(row % 9)));
  }
  chain.add(std::move(tick));
  return chain;
}

struct Site {
  Holding holding{make_chain()};
  SnapshotPtr snapshot = holding.snapshot();
  Replica replica{snapshot};
  ReplicaLinks links{{.token = Replica::kSecret}};
  std::string url = replica.address().url;
};

Site& site() {
  static Site only;
  return only;
}

std::vector<std::string> requests() {
  const std::vector<int64_t> edges_ns{0, 100 * kSecondNs, 200 * kSecondNs};
  const QualityFilter quality{"v", "1*"};
  const Metering metering{.edges_ns = edges_ns,
                          .horizon_ns = 400 * kSecondNs,
                          .modulus = 1000,
                          .step_ns = 100 * kSecondNs};
  const NamesWanted names{.match = {.key_parts = {{"bay", {"1", "2"}}},
                                    .key_prefix = "m",
                                    .clues = {{{"bay", "1"}, {"v"}}}},
                          .share = 1};
  Selection all;
  for (SeriesId id = 0; id < site().snapshot->series_count(); ++id) all.series.push_back(id);
  std::vector<ReplicaRequest> made{NamesRequest{.wanted = names}, AuditRequest{.lease = 1}};
  for (const ScanKind& kind : std::vector<ScanKind>{
           SampleScan{.sieve = {{{1, 5}}, 3}}, SampleScan{quality},
           PartialScan{.of_integers = true, .of_spread = true, .grain_ns = kSecondNs},
           NewestScan{.instant_ns = kSecondNs, .quality = quality},
           TrendScan{edges_ns, 400 * kSecondNs, {}, kSecondNs}, EnergyScan{metering},
           EnergyTotalScan{metering}, CorrectionsScan{}, DeletionsScan{}, ConflictsScan{},
           ReadingScan{}}) {
    made.emplace_back(ScanRequest{.selection = all, .kind = kind, .wanted_cells = 1});
    made.emplace_back(PinRequest{.source = "s01",
                                 .lease = 1min,
                                 .names = names,
                                 .early_scan = ScanRequest{.kind = kind, .wanted_cells = 1}});
    made.emplace_back(PinsRequest{std::get<PinRequest>(made.back()), {{"s01"}, {"s02"}}});
  }
  ScanRequest by_name{.as_of = Position{5}, .selection = {{0}}, .names = ""};
  append_name(*by_name.names, site().snapshot->catalog().name(1));
  made.emplace_back(by_name);
  std::vector<std::string> encoded;
  encoded.reserve(made.size());
  for (const ReplicaRequest& request : made) encoded.push_back(tagged::encode(request));
  return encoded;
}

// Returns the lease that the answer grants, if any.
LeaseId read_answer(const ReplicaRequest& request) {
  Result<ReplicaLinks::Call> call = site().links.call(site().url, request, kPatience);
  WEIR_CHECK(call.ok());
  const auto* scan = std::get_if<ScanRequest>(&request);
  LeaseId lease = kNoLease;
  for (Frame frame; call->next(frame).ok() && frame.kind != FrameKind::end;) {
    if (frame.kind == FrameKind::head && std::holds_alternative<PinRequest>(request)) {
      lease = must(tagged::decode<PinReply>(frame.body)).lease;
    } else if (Page page; scan != nullptr && scan->wanted_cells <= 1) {
      WEIR_CHECK(decode_page(frame.body, scan->wanted_cells, page).ok());
    }
  }
  return lease;
}

const Target kScanRequest("scan_request", requests, [](std::string_view input) {
  Result<ReplicaRequest> request = tagged::decode<ReplicaRequest>(input);
  if (!request.ok() || std::holds_alternative<ReleaseRequest>(*request)) return;
  static const LeaseId kLease = read_answer(PinRequest{.source = "s01", .lease = 24h});
  std::visit(
      []<class Request>(Request& each) {
        // A short lease would only cut the connection.
        if constexpr (std::is_same_v<Request, PinRequest>) {
          each.lease = 1h;
        } else if constexpr (std::is_same_v<Request, PinsRequest>) {
          each.common.lease = 1min;  // nothing releases these
        } else if constexpr (requires { each.lease; }) {
          each.lease = kLease;
        }
      },
      *request);
  if (const LeaseId lease = read_answer(*request); lease != kNoLease) {
    site().links.release(site().url, lease);
  }
});

}  // namespace
}  // namespace weir::fuzz
