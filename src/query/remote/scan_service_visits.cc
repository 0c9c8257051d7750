// The scan service's part in surveys: as the holder of chains, and as the node that is asked.
#include "query/delivery.h"
#include "query/names/name_transfer.h"
#include "query/points/visit_sink.h"
#include "query/remote/scan_service.h"
#include "span/short_reads.h"

namespace weir {
namespace {

constexpr SeriesId kSeriesPerTermsReply = 20'000;
// Until the names have come, each statement visits their chain, which makes the loop slower still.
constexpr Duration kTermsWaitMax = 15s;
// The last minute of a series takes about 15 kB.
constexpr size_t kSeriesCacheBytes = size_t{128} << 20;

SeriesCache& series_cache() {
  // Never destroyed: readers may outlive main.
  static auto* const cache = new SeriesCache(kSeriesCacheBytes);
  return *cache;
}

Status check_suits_survey(const PinRequest& statement) {
  if (statement.names && statement.names->match.is_indexed()) return ok();
  return invalid("a survey needs the names to look for");
}

// From indexes into `all` to those into `some`.
void renumber(const std::vector<SourceLocation>& all, const std::vector<std::string>& some,
              SurveyAnswer& answer) {
  const auto turn = [&](uint32_t& index) {
    index = std::ranges::lower_bound(some, all[index].source) - some.begin();
  };
  std::ranges::for_each(answer.finds.pins, turn, &PinsReply::Pin::source);
  std::ranges::for_each(answer.finds.left, turn);
  std::ranges::for_each(answer.finds.unread, turn);
  std::ranges::for_each(answer.troubled, turn, &TroubledSource::source);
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
Result<std::optional<PinsReply::Pin>> ScanService::find_in(const std::string& source,
                                                           const PinnedSource& pinned,
                                                           const Visit& visit, VisitSink& sink) {
  WEIR_TRY(sink.pulse());
  const Snapshot& snapshot = *pinned.snapshot;
  const PinRequest& statement = visit.statement;
  std::optional<std::vector<SeriesId>> matches =
      index_of(source).find(snapshot, statement.names.value().match, NameMatch::kSeriesMax);
  if (!matches) return too_large("many series match");
  if (const Viewer viewer{statement.early_scan.value().scope}; !viewer.scope.patterns.empty()) {
    std::erase_if(*matches,
                  [&](SeriesId id) { return !viewer.matches(snapshot.catalog().name(id).copy()); });
  }
  if (matches->empty() && !visit.lists_each) return std::nullopt;

  PinsReply::Pin pin{.reply = describe(snapshot, {}), .has_names = true};
  PinReply& reply = pin.reply;
  reply.status = pinned.status;
  reply.scanned = *matches;
  reply.names = {.matches = std::move(matches), .catalog_id = reply.catalog_id};
  reply.names.absent.assign(snapshot.absent().begin(), snapshot.absent().end());
  names_given_ += reply.scanned.size();
  if (!add_few_names(snapshot, reply.names, sink.bytes_left())) return too_large("many names");
  ScanRequest scan = *statement.early_scan;
  scan.selection.series = reply.scanned;
  WEIR_TRY(
      fit_to_delivery(delivered_now(reply.status, statement.now_ns), scan.kind, scan.selection));
  const Status scanned = reply.scanned.empty() ? ok() : run(scan, pinned.snapshot, sink);
  pin.pages = sink.take_pages();
  WEIR_TRY(scanned);
  return pin;
}

// Its scans send no pulses, which would lower the priority of a thread that many wait for.
SurveyFinds ScanService::find_all(const Visit& visit, std::span<const KeptPins::Pin> pins) {
  SurveyFinds finds;
  VisitSink sink(visit.statement.early_scan.value().wanted_cells, pins.size());
  for (uint32_t index = 0; index < pins.size() && !ShortReads::has_refused(); ++index) {
    if (pins[index] == nullptr) {
      finds.unread.push_back(index);
      continue;
    }
    auto pin = find_in(visit.chains[index].source, *pins[index], visit, sink);
    if (absl::IsDataLoss(pin.status()) || absl::IsUnavailable(pin.status())) {
      finds.unread.push_back(index);
    } else if (!pin.ok()) {
      finds.left.push_back(index);  // a worker asks for it, and so hears of any error
    } else if (*pin) {
      finds.pins.emplace_back(**std::move(pin)).source = index;
    }
  }
  return finds;
}

std::optional<SurveyFinds> ScanService::visit_in_memory(const Visit& visit) {
  std::vector<const ChainAt*> chains;
  chains.reserve(visit.chains.size());
  for (const ChainAt& chain : visit.chains) chains.push_back(&chain);
  const std::vector<KeptPins::Pin> pins = kept_pins_.read(chains);
  // Across a break, a scan may wait for another that reads the disk.
  const auto has_break = [](const auto& pin) { return pin && !pin->snapshot->has_plant_ids(); };
  if (std::ranges::any_of(pins, has_break)) return {};
  const ShortReads short_reads(series_cache(), ShortReads::Reach::memory);
  SurveyFinds finds = find_all(visit, pins);
  if (short_reads.fell_short()) return {};
  return finds;
}

Result<VisitsReply> ScanService::visit_here(const VisitsRequest& request) {
  std::vector<const ChainAt*> chains;
  for (const Visit& visit : request.visits) {
    WEIR_TRY(check_suits_survey(visit.statement));
    if (!visit.statement.early_scan) return invalid("a visit needs a scan");
    for (const ChainAt& chain : visit.chains) chains.push_back(&chain);
  }
  // First, since this thread may run the loop for it.
  const std::vector<KeptPins::Pin> pins = kept_pins_.read(chains);
  const ShortReads short_reads(series_cache());
  VisitsReply reply;
  reply.finds.reserve(request.visits.size());
  for (std::span rest = pins; const Visit& visit : request.visits) {
    reply.finds.push_back(find_all(visit, rest.first(visit.chains.size())));
    rest = rest.subspan(visit.chains.size());
  }
  return reply;
}

Result<TermsReply> ScanService::terms_here(const TermsRequest& request) {
  const auto& [source, point] = request.chain;
  const Result<PinnedSource> pinned =
      std::move(pin_each(runtime_, sources_, {{source, point}}, kTermsWaitMax).front());
  WEIR_TRY(pinned.status());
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
  const PointsPtr points = surveys_.lent(request.points_number);
  if (points == nullptr) return unavailable("the statement has ended");
  WEIR_TRY(check_suits_survey(request.statement));
  const auto may_go_on = [&] {
    return connection.socket.peer_hung_up() ? unavailable("the worker has left") : ok();
  };
  const SurveyQuestion question{std::move(request.statement), std::move(request.sources)};
  WEIR_ASSIGN(SurveyAnswer found, Survey(surveys_, points, question).finish(may_go_on));
  if (question.sources) renumber(*points->sources, *question.sources, found);
  return tagged::encode(found);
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
