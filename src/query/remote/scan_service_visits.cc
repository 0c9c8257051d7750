// The scan service's part in surveys: as the holder of chains, and as the node that is asked.
#include "query/delivery.h"
#include "query/names/name_transfer.h"
#include "query/points/visit_sink.h"
#include "query/remote/scan_service.h"
#include "span/short_reads.h"

namespace weir {
namespace {

constexpr SeriesId kSeriesPerTermsReply = 20'000;
// The last minute of a series takes about 15 kB.
constexpr size_t kSeriesCacheBytes = size_t{128} << 20;

Status check_suits_survey(const PinRequest& statement) {
  if (statement.names && statement.names->match.is_indexed() && statement.early_scan) return ok();
  return invalid("a survey needs the names to look for, and a scan");
}

}  // namespace

Result<VisitsReply> ScanService::visit(const std::string& url, VisitsRequest request) {
  if (url == own_url_) return visit_here(request);
  return links_.ask<VisitsReply>(url, std::move(request), ReplicaLinks::kFirstPatience);
}

Result<TermsReply> ScanService::terms(const std::string& url, const TermsRequest& request) {
  if (url == own_url_) return terms_here(request);
  return links_.ask<TermsReply>(url, request, ReplicaLinks::kSecondPatience);
}

// The pin has no lease. Nothing if no series matches, unless the visit `lists_each` chain.
Result<std::optional<PinsReply::Pin>> ScanService::find_in(const ChainAt& chain, const Visit& visit,
                                                           VisitSink& sink) {
  WEIR_TRY(sink.pulse());
  const std::shared_ptr<const PinnedSource> pinned = barrier_.snapshot_at(chain);
  if (pinned == nullptr) return unavailable("the snapshot is no longer pinned");
  const Snapshot& snapshot = *pinned->snapshot;
  const PinRequest& statement = visit.statement;
  std::optional<std::vector<SeriesId>> matches =
      index_of(chain.source).find(snapshot, statement.names.value().match, NameMatch::kSeriesMax);
  if (!matches) return too_large("many series match");
  if (const Viewer viewer{statement.early_scan.value().scope}; !viewer.scope.patterns.empty()) {
    std::erase_if(*matches,
                  [&](SeriesId id) { return !viewer.matches(snapshot.catalog().name(id).copy()); });
  }
  if (matches->empty() && !visit.lists_each) return std::nullopt;

  PinsReply::Pin pin{.reply = describe(snapshot, {}), .has_names = true};
  PinReply& reply = pin.reply;
  reply.status = pinned->status;
  reply.scanned = *matches;
  reply.names = {.matches = std::move(matches), .catalog_id = reply.catalog_id};
  reply.names.absent.assign(snapshot.absent().begin(), snapshot.absent().end());
  names_given_ += reply.scanned.size();
  if (!add_few_names(snapshot, reply.names, sink.bytes_left())) return too_large("many names");
  ScanRequest scan = *statement.early_scan;
  scan.selection.series = reply.scanned;
  WEIR_TRY(
      fit_to_delivery(delivered_now(reply.status, statement.now_ns), scan.kind, scan.selection));
  const Status scanned = reply.scanned.empty() ? ok() : run(scan, pinned->snapshot, sink);
  pin.pages = sink.take_pages();
  WEIR_TRY(scanned);
  return pin;
}

// Its scans send no pulses, which would lower the priority of a thread that many wait for.
Result<VisitsReply> ScanService::visit_here(const VisitsRequest& request) {
  // Never destroyed: readers may outlive main.
  static auto* const cache = new SeriesCache(kSeriesCacheBytes);
  const ShortReads short_reads(*cache);
  VisitsReply reply;
  reply.finds.reserve(request.visits.size());
  for (const Visit& visit : request.visits) {
    WEIR_TRY(check_suits_survey(visit.statement));
    SurveyFinds& finds = reply.finds.emplace_back();
    VisitSink sink(visit.statement.early_scan.value().wanted_cells);
    for (uint32_t index = 0; index < visit.chains.size(); ++index) {
      Result<std::optional<PinsReply::Pin>> pin = find_in(visit.chains[index], visit, sink);
      if (!pin.ok()) {
        finds.left.push_back(index);  // a worker asks for it, and so hears of any error
      } else if (*pin) {
        finds.pins.emplace_back(**std::move(pin)).source = index;
      }
    }
  }
  return reply;
}

Result<TermsReply> ScanService::terms_here(const TermsRequest& request) {
  const std::shared_ptr<const PinnedSource> pinned = barrier_.snapshot_at(request.chain);
  if (pinned == nullptr) return unavailable("the snapshot is no longer pinned");
  const Snapshot& snapshot = *pinned->snapshot;
  TermsReply reply{.catalog_id = catalog_id_of(snapshot)};
  const SeriesId count = snapshot.series_count();
  const SeriesId first =
      reply.catalog_id == request.catalog_id ? std::min(request.known, count) : 0;
  reply.series_count = first + std::min(count - first, kSeriesPerTermsReply);
  reply.has_more = reply.series_count < count;
  reply.terms = terms_of(snapshot.catalog(), first, reply.series_count);
  return reply;
}

Result<std::string> ScanService::answer(JoinSurveyRequest& request, Connection& connection) {
  if (sources_.published() == nullptr) return unavailable("this node conducts no surveys");
  WEIR_TRY(check_suits_survey(request.statement));
  const auto may_go_on = [&] {
    return connection.socket.peer_hung_up() ? unavailable("the worker has left") : ok();
  };
  WEIR_ASSIGN(const Surveyed surveyed, surveys_.ask({std::move(request.statement)}, may_go_on));
  return tagged::encode(surveyed.answer);
}

Result<std::string> ScanService::answer(const PointsRequest& request, Connection& /*connection*/) {
  return tagged::encode(barrier_.pin(request));
}

Result<std::string> ScanService::answer(const VisitsRequest& request, Connection& /*connection*/) {
  WEIR_ASSIGN(const VisitsReply reply, visit_here(request));
  return tagged::encode(reply);
}

Result<std::string> ScanService::answer(const TermsRequest& request, Connection& /*connection*/) {
  WEIR_ASSIGN(const TermsReply reply, terms_here(request));
  return tagged::encode(reply);
}

}  // namespace weir
