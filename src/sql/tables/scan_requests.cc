#include "sql/tables/scan_requests.h"

#include <duckdb/transaction/meta_transaction.hpp>
#include <ranges>

#include "query/scan/joined_scan.h"

namespace weir {
namespace {

using namespace duckdb;

ScanRequest request_for(const Query& query, const ScanUse& use, Selection selection) {
  ScanRequest request{
      .selection = std::move(selection),
      .kind = use.kind.value_or(SampleScan{}),
      .may_be_cut = (use.may_be_cut || use.is_read_by_series) && query.threads() > 1,
      .scope = query.scope()};
  if (heeds_sensors(request.kind)) {
    request.sensors = use.mark ? use.mark->sensors : query.sensors();
    request.sensors_are_past = request.sensors != query.sensors();
    if (request.sensors_are_past) request.present_sensors = query.sensors();
  } else if (needs_sensors(request.kind, request.scope)) {
    request.sensors = query.sensors();
  }
  return request;
}

Status add_others(Query& query, const ScanUse& use, const std::string& source,
                  ScanRequest& request) {
  std::vector<std::string> others = query.linked_to(source, request.sensors);
  std::erase_if(others,
                [&](const auto& other) { return use.mark && !use.mark->entries.contains(other); });
  if (use.mark) {
    for (const std::string& name : query.all_linked(request.sensors)) {
      const auto entry = use.mark->entries.find(name);
      if (entry == use.mark->entries.end() || std::ranges::count(others, name) > 0) continue;
      const Delivered& marked = entry->second.delivered;
      request.marked_others.push_back(
          {{name}, marked.as_of, marked.registered, {}, marked.history});
      request.marked_others.back().complete_ns = marked.complete_through_ns;
    }
  }
  if (others.empty()) return ok();
  for (const SourceView* view : query.pin(others)) {
    const PinReply& facts = view->snapshot->facts();
    WEIR_ASSIGN(const SourceLocation* location, query.location_of(view->snapshot->source()));
    ScanRequest aimed{.as_of = facts.position, .registered = facts.registered};
    if (use.mark) WEIR_TRY(aim_at(use.mark->entries.at(location->source), *location, facts, aimed));
    const Delivered delivered = use.mark ? use.mark->entries.at(location->source).delivered
                                         : delivered_now(facts.status, 0);
    const int64_t through_ns =
        delivered.is_retired ? INT64_MAX : delivered.complete_through_ns.value_or(INT64_MIN);
    request.others.push_back({*location, aimed.as_of, aimed.registered, aimed.erasure,
                              aimed.history, !facts.breaks.empty(), through_ns, aimed.complete_ns,
                              view->snapshot->point()});
  }
  return ok();
}

// A mark and a bill can be refused for what a source has not delivered. A join must not spare a
// source that check: its other side may lack the source for the very same reason, unless the
// statement itself lists that side's rows.
bool checks_each_source(const ScanUse& use) {
  if (use.joins_only_constants) return false;
  return use.mark || use.since ||
         (use.kind && (std::holds_alternative<EnergyScan>(*use.kind) ||
                       std::holds_alternative<EnergyTotalScan>(*use.kind)));
}

}  // namespace

int64_t statement_time_ns(ClientContext& context) {
  return MetaTransaction::Get(context).start_timestamp.value * 1000;
}

// A source that a mark does not name was enrolled after it.
std::vector<std::string> sources_to_read(ClientContext& context, const ScanUse& use,
                                         const Filters& hinted) {
  const Filters& filters = checks_each_source(use) ? use.filters : hinted;
  Query& query = Query::of(context);
  const auto named_by = [&](const Mark& given) {
    const Mark mark = given.within(query.scope());
    const auto names = std::views::keys(mark.entries);
    std::vector<std::string> marked = filters.select_sources(context, {names.begin(), names.end()});
    for (const std::string& source : marked) query.take(query.location_of(source));
    return marked;
  };
  for (const std::string& source : named_by(use.since.value_or(Mark()))) {
    if (!use.mark || use.mark->entries.contains(source)) continue;
    query.fail(invalid("changes: since names {}, and until does not", source));
  }
  return use.mark ? named_by(*use.mark) : filters.select_sources(context, query.source_names());
}

// Every source is asked to fit, even one without a matching series: those may be yet to arrive.
Result<ScanRequest> plan_source(ClientContext& context, const ScanUse& use, const Filters& filters,
                                const NamedView& view) {
  const PinReply& facts = view.snapshot->facts();
  const std::string& source = view.snapshot->source();
  Query& query = Query::of(context);
  ScanRequest request =
      request_for(query, use, filters.select(context, *view.names, view.series_count()));
  const MarkEntry* marked = use.mark ? &use.mark->entries.at(source) : nullptr;
  if (marked != nullptr) {
    WEIR_TRY(aim_at(*marked, *query.take(query.location_of(source)), facts, request));
  }
  if (follows_aliases(request.kind) && !request.selection.series.empty())
    WEIR_TRY(add_others(query, use, source, request));
  if (const auto* samples = std::get_if<SampleScan>(&request.kind);
      samples != nullptr && samples->quality && facts.erasure != 0 &&
      !request.selection.series.empty()) {
    query.may_lack_marks = true;
  }
  if (use.since) request.kind = changes_since(*use.since, source);
  if (!use.kind) {  // a replica leaves them out of a scan
    std::erase_if(request.selection.series,
                  [&](SeriesId id) { return std::ranges::binary_search(view.absent, id); });
  }
  WEIR_TRY(fit_to_delivery(marked != nullptr
                               ? marked->delivered
                               : delivered_now(facts.status, statement_time_ns(context)),
                           request.kind, request.selection));
  return request;
}

std::optional<ScanRequest> foresee(ClientContext& context, const ScanUse& use,
                                   const Filters& filters, NameTable* known) {
  const std::optional<Selection> range = filters.time_range();
  if (!use.kind || use.mark || use.since || !range) return {};
  ScanRequest request = request_for(Query::of(context), use, *range);
  if (follows_aliases(request.kind) && Query::of(context).has_links(request.sensors)) return {};
  const NameMatch match = filters.name_match();
  if (match.is_indexed() && filters.match_is_exact()) return request;
  if (known == nullptr || match.keys) return {};
  request.selection = filters.select(context, *known, known->size());
  const size_t count = request.selection.series.size();
  if (count == 0 || count > PinRequest::kEarlySeriesMax) return {};
  return request;
}

}  // namespace weir
