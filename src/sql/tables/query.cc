#include "sql/tables/query.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <latch>

#include "query/delivery.h"

namespace weir {
namespace {

constexpr const char* kStateName = "weir";
constexpr size_t kPinsAtOnce = 16;
constexpr Duration kAuditPatience = 5s;

void add_notices(const std::string& source, const PinReply& facts,
                 std::vector<std::string>& notices) {
  const SourceStatus& status = facts.status;
  if (status.state != "live" || status.withholds_time()) {
    notices.push_back(fmt::format("{} is {}: it has delivered {}", source, status.state,
                                  describe_delivery(delivered_now(status, 0))));
  }
  if (!facts.breaks.empty()) {
    notices.push_back(fmt::format(
        "the history of {} has a break, where samples may be missing: see lineage_breaks", source));
  }
}

}  // namespace

SeriesId NamedView::series_count() const {
  const PinReply& facts = snapshot->facts();
  if (names->catalog_id() == facts.catalog_id) return facts.series_count;
  // They came from the replica that the snapshot has moved to.
  return names->matches() ? std::numeric_limits<SeriesId>::max() : names->size();
}

duckdb::shared_ptr<Query> Query::begin(duckdb::ClientContext& context, World& world,
                                       const std::vector<SourceLocation>& sources) {
  return context.registered_state->GetOrCreate<Query>(kStateName, world, sources);
}

void Query::end(duckdb::ClientContext& context) { context.registered_state->Remove(kStateName); }

Query& Query::of(duckdb::ClientContext& context) {
  const auto query = context.registered_state->Get<Query>(kStateName);
  if (!query) throw duckdb::PermissionException("Weir's tables cannot be read from here");
  return *query;
}

Query::Query(World& world, const std::vector<SourceLocation>& sources)
    : world_(world), sources_(sources) {}

std::vector<std::string> Query::source_names() const {
  std::vector<std::string> names;
  names.reserve(sources_.size());
  for (const SourceLocation& location : sources_) names.push_back(location.source);
  return names;
}

SensorsVersion Query::sensors() const {
  return sources_.empty() ? kNoSensors : sources_.front().sensors.value_or(kNoSensors);
}

Result<const SourceLocation*> Query::location_of(const std::string& source) const {
  const auto location = std::ranges::lower_bound(sources_, source, {}, &SourceLocation::source);
  if (location != sources_.end() && location->source == source) return &*location;
  return refused("the mark names {}, which is not a source here", source);
}

Result<uint64_t> Query::history_at(const SourceLocation& location, Position position) {
  PinRequest request{
      .source = location.source, .as_of = position, .lease = world_.setup.time_limit};
  WEIR_ASSIGN(const auto snapshot, RemoteSnapshot::pin(world_.links, location, std::move(request)));
  return snapshot->facts().history;
}

Status Query::pin_one(PinRequest request, SourceView& view) {
  request.lease = world_.setup.time_limit;
  const auto location = std::ranges::find(sources_, request.source, &SourceLocation::source);
  WEIR_ASSIGN(view.snapshot, RemoteSnapshot::pin(world_.links, *location, std::move(request)));
  return ok();
}

Result<NamedView> Query::open_one(PinRequest request, SourceView& view) {
  const std::string source = request.source;
  Names names;
  if (view.snapshot) {
    WEIR_ASSIGN(names, view.snapshot->names(*request.names));
  } else {
    WEIR_TRY(pin_one(std::move(request), view));
    names = view.snapshot->take_names();
  }
  std::vector<SeriesId> absent = std::move(names.absent);
  WEIR_ASSIGN(auto table, world_.names.add(source, std::move(names)));
  NamedView named{view.snapshot.get(), std::move(table), std::move(absent)};
  if (!named.names->matches()) {
    if (named.names->size() < named.series_count())
      return corrupt("{}: series names are missing", source);
    view.all_names = named.names;
    view.absent = named.absent;
  }
  return named;
}

void Query::side_by_side(size_t count, const std::function<Status(size_t)>& task) {
  std::vector<Status> outcomes(count);
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t index = next++; index < count; index = next++) {
      outcomes[index] = task(index);
      if (!outcomes[index].ok()) next = count;
    }
  };
  const size_t helpers = std::clamp<size_t>(count, 1, kPinsAtOnce) - 1;
  std::latch finished(static_cast<ptrdiff_t>(helpers));
  if (helpers > 0) {
    std::call_once(world_.helpers_made, [&] { world_.helpers.emplace(kPinsAtOnce - 1); });
  }
  for (size_t helper = 0; helper < helpers; ++helper) {
    boost::asio::post(*world_.helpers, [&] {
      work();
      finished.count_down();
    });
  }
  work();
  finished.wait();
  for (const Status& outcome : outcomes) {
    if (!outcome.ok()) fail(outcome);
  }
}

std::vector<SourceView*> Query::pin(const std::vector<std::string>& sources) {
  const std::scoped_lock lock(pin_mutex_);
  std::vector<SourceView*> views;
  std::vector<size_t> unpinned;
  for (const std::string& source : sources) {
    views.push_back(&views_[source]);
    if (!views.back()->snapshot) unpinned.push_back(views.size() - 1);
  }
  side_by_side(unpinned.size(), [&](size_t task) {
    return pin_one({.source = sources[unpinned[task]]}, *views[unpinned[task]]);
  });
  return views;
}

std::vector<NamedView> Query::open(const std::vector<std::string>& sources, const Needs& needs) {
  const std::scoped_lock lock(pin_mutex_);
  std::vector<NamedView> opened;
  std::vector<std::pair<size_t, PinRequest>> requests;
  for (const std::string& source : sources) {
    const SourceView& view = views_[source];
    opened.push_back({view.snapshot.get(), view.all_names, view.absent});
    if (view.all_names) continue;
    const std::shared_ptr<NameTable> known = world_.names.find(source);
    PinRequest request{.source = source,
                       .names = NamesWanted{needs.match},
                       .now_ns = needs.now_ns,
                       .is_only_scan = has_one_scan};
    if (known) request.names = {needs.match, known->catalog_id(), known->size()};
    // Each early scan holds a connection until it is read.
    if (!view.snapshot && sources.size() <= kPinsAtOnce) {
      request.early_scan = needs.early_scan(known.get());
    }
    requests.emplace_back(opened.size() - 1, std::move(request));
  }
  side_by_side(requests.size(), [&](size_t task) {
    auto& [index, request] = requests[task];
    WEIR_ASSIGN(opened[index], open_one(std::move(request), views_.at(sources[index])));
    return ok();
  });
  return opened;
}

std::vector<AuditEvent> Query::office_audit() {
  return take(world_.links.ask<std::vector<AuditEvent>>(world_.setup.own_url, AuditRequest{},
                                                        kAuditPatience));
}

void Query::fail(const Status& error) {
  const std::scoped_lock lock(failure_mutex_);
  failure_.Update(error);
  throw duckdb::IOException(message_of(error));
}

void Query::fail_scan(const Status& error) {
  if (absl::IsUnavailable(error)) lost_a_scan_ = true;
  fail(error);
}

Status Query::failure() {
  const std::scoped_lock lock(failure_mutex_);
  return failure_;
}

DirectoryStates Query::directories() {
  const std::scoped_lock lock(pin_mutex_);
  DirectoryStates all;
  for (const auto& [source, view] : views_) {
    if (!view.snapshot) continue;
    const DirectoryStates& own = view.snapshot->facts().directories;
    all.insert(own.begin(), own.end());
  }
  return all;
}

QueryOutcome Query::outcome() {
  const std::scoped_lock lock(pin_mutex_);
  QueryOutcome outcome;
  for (const auto& [source, view] : views_) {
    if (!view.snapshot) continue;
    const PinReply& facts = view.snapshot->facts();
    outcome.sources[source] = {.position = facts.position,
                               .lineage = static_cast<uint32_t>(facts.breaks.size() + 1),
                               .state = facts.status.state,
                               .complete_through_ns = facts.status.shown_through_ns()};
    add_notices(source, facts, outcome.notices);
  }
  if (passed_over) {
    outcome.notices.emplace_back(
        "latest has passed over samples that are stamped ahead of the clocks: see its column "
        "passed_over");
  }
  return outcome;
}

}  // namespace weir
