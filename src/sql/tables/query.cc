#include "sql/tables/query.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <latch>

#include "query/notices.h"
#include "sql/tables/name_conditions.h"

namespace weir {
namespace {

constexpr const char* kStateName = "weir";
constexpr size_t kPinsAtOnce = 16;
constexpr Duration kOwnNodePatience = 5s;

// Whether its scan is the only one, and of a few series.
bool suits_visits(const PinRequest& request) {
  const NameMatch& match = request.names.value().match;
  return request.is_only_scan &&
         (match.keys ||
          !std::ranges::all_of(match.key_parts, &std::string::empty, &NameMatch::KeyPart::tag));
}

bool may_soon_be_read(const SourceLocation& location, const std::optional<ShownPoint>& point) {
  const auto is_up = [](const ReplicaAddress& replica) { return replica.fitness != Fitness::down; };
  return point && point->standing != board::Standing::lost &&
         std::ranges::any_of(location.replicas, is_up);
}

}  // namespace

SeriesId NamedView::series_count() const {
  const PinReply& facts = snapshot->facts();
  if (names->catalog_id() == facts.catalog_id) return facts.series_count;
  // They came from the replica that the snapshot has moved to.
  return names->matches() ? std::numeric_limits<SeriesId>::max() : names->size();
}

duckdb::shared_ptr<Query> Query::begin(duckdb::ClientContext& context, World& world,
                                       const std::vector<SourceLocation>& sources,
                                       const WorkerRequest& request) {
  return context.registered_state->GetOrCreate<Query>(kStateName, world, sources, request);
}

void Query::end(duckdb::ClientContext& context) { context.registered_state->Remove(kStateName); }

Query& Query::of(duckdb::ClientContext& context) {
  const auto query = context.registered_state->Get<Query>(kStateName);
  if (!query) throw duckdb::PermissionException("Weir's tables cannot be read from here");
  return *query;
}

Query::Query(World& world, const std::vector<SourceLocation>& sources, const WorkerRequest& request)
    : world_(world),
      sources_(sources),
      points_(request.points),
      points_number_(request.points_number),
      scope_(request.scope) {}

Query::~Query() {
  world_.links.release_together([&] { views_.clear(); });
}

std::vector<std::string> Query::source_names() const {
  std::vector<std::string> names;
  names.reserve(sources_.size());
  for (const SourceLocation& location : sources_) names.push_back(location.source);
  return names;
}

SensorsVersion Query::sensors() const { return sensors_of(sources_); }

Result<const SourceLocation*> Query::location_of(const std::string& source) const {
  const auto location = std::ranges::lower_bound(sources_, source, {}, &SourceLocation::source);
  if (location != sources_.end() && location->source == source) return &*location;
  return refused("the mark names {}, which is not a source here", source);
}

std::optional<ShownPoint> Query::point_of(const SourceLocation& location) const {
  if (points_.empty()) return {};
  return points_.at(&location - sources_.data());
}

// Gives those of `sources` that may have series that match. Some may have no snapshot yet.
std::optional<std::vector<std::string>> Query::survey(const std::vector<std::string>& sources,
                                                      PinRequest request) {
  if (!suits_visits(request)) request.early_scan.reset();
  request.lease = world_.setup.time_limit;
  const bool are_all = sources.size() == sources_.size() && scope_.sources.empty();
  Result<SurveyAnswer> answer = world_.links.ask<SurveyAnswer>(
      world_.setup.own_url,
      JoinSurveyRequest{request, are_all ? WantedSources() : sources, points_number_},
      kOwnNodePatience);
  if (!answer.ok()) return {};
  std::vector<std::string> found;
  for (const uint32_t source : answer->finds.left) found.push_back(sources.at(source));
  for (const uint32_t source : answer->finds.unread) found.push_back(sources.at(source));
  for (PinsReply::Pin& pin : answer->finds.pins) {
    const SourceLocation& location = *take(location_of(sources.at(pin.source)));
    request.source = found.emplace_back(location.source);
    request.point = point_of(location);
    views_[location.source].snapshot = RemoteSnapshot::adopt(
        world_.links, location, request, {.replica = 0, .pinned = std::move(pin)});
  }
  for (auto& [source, trouble] : answer->troubled)
    troubled_[sources.at(source)] = std::move(trouble);
  pinned_ += answer->finds.pins.size() + troubled_.size();
  std::ranges::sort(found);
  return found;
}

// A single source has its connection to itself, so its early scan may be of any length.
void Query::pin_all(PinsRequest wanted) {
  wanted.common.lease = world_.setup.time_limit;
  std::vector<const SourceLocation*> locations;
  std::vector<SourceView*> views;
  for (PinsRequest::Source& source : wanted.sources) {
    source.point = point_of(*locations.emplace_back(take(location_of(source.name))));
    views.push_back(&views_[source.name]);
  }
  std::vector<GroupPin> pins = views.size() > 1 ? pin_in_groups(world_.links, locations, wanted)
                                                : std::vector<GroupPin>(views.size());
  std::vector<size_t> left;
  PinRequest request = wanted.common;
  for (size_t index = 0; index < pins.size(); ++index) {
    if (!pins[index].pinned) {
      left.push_back(index);
      continue;
    }
    wanted.aim(request, wanted.sources[index]);
    views[index]->snapshot =
        RemoteSnapshot::adopt(world_.links, *locations[index], request, std::move(pins[index]));
  }
  side_by_side(left.size(), [&](size_t task) {
    const size_t index = left[task];
    PinRequest own = wanted.common;
    wanted.aim(own, wanted.sources[index]);
    const bool may_wait = may_soon_be_read(*locations[index], own.point);
    auto pinned =
        RemoteSnapshot::pin(world_.links, *locations[index], std::move(own), pins[index].replica);
    if (absl::IsUnavailable(pinned.status()) && may_wait) lacks_a_source_ = true;
    WEIR_ASSIGN(views[index]->snapshot, std::move(pinned));
    return ok();
  });
  pinned_ += views.size();
}

Result<NamedView> Query::open_one(Names names, SourceView& view) {
  const std::string& source = view.snapshot->source();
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
  PinsRequest unpinned;
  for (const std::string& source : sources) {
    views.emplace_back(&views_[source])->is_listed = true;
    if (!views.back()->snapshot) unpinned.sources.push_back({source});
  }
  pin_all(std::move(unpinned));
  return views;
}

std::vector<NamedView> Query::open(const std::vector<std::string>& sources, const Needs& needs) {
  NamesWanted wanted{needs.match};
  if (sources.size() > 1) {
    wanted.share = world_.names.names_max() / sources.size();
    if (!scope_.patterns.empty()) wanted.match.clues.push_back(clue_in(scope_.patterns));
  } else {
    wanted.match.clues.clear();  // the names of one source are worth keeping for the next search
  }
  const std::scoped_lock lock(pin_mutex_);
  std::vector<NamedView> views = pin_with_names(sources, wanted, needs);
  fetch_names(views, wanted, needs);
  for (NamedView& view : views) {
    if (!scope_.patterns.empty()) view.names = view.names->within(scope_.patterns);
    const auto& matches = view.names->matches();
    if (needs.names_sources || !needs.match.is_indexed() || !matches || !matches->empty())
      views_.at(view.snapshot->source()).is_listed = true;
  }
  return views;
}

// A view has no names if they were too many to come with its pin.
std::vector<NamedView> Query::pin_with_names(const std::vector<std::string>& sources,
                                             const NamesWanted& names, const Needs& needs) {
  // To foresee a scan is to try its conditions on all names, and an error would quote one.
  const auto early_scan = [&](NameTable* known) {
    return scope_.patterns.empty() ? needs.early_scan(known) : std::nullopt;
  };
  PinsRequest unpinned{.common = {.names = names,
                                  .early_scan = early_scan(nullptr),
                                  .now_ns = needs.now_ns,
                                  .is_only_scan = has_one_scan}};
  const bool surveys = !points_.empty() && sources.size() > 1 && names.match.is_indexed() &&
                       !needs.names_sources && !needs.is_bill;
  const auto found = surveys ? survey(sources, unpinned.common) : std::nullopt;
  std::vector<SourceView*> views;
  for (const std::string& source : found ? *found : sources) {
    if (views.emplace_back(&views_[source])->snapshot) continue;
    PinsRequest::Source& wanted = unpinned.sources.emplace_back(PinsRequest::Source{source});
    const std::shared_ptr<NameTable> known = world_.names.find(source);
    if (!known) continue;
    wanted.catalog_id = known->catalog_id();
    wanted.known = known->size();
    if (!unpinned.common.early_scan) wanted.early_scan = early_scan(known.get());
  }
  pin_all(std::move(unpinned));

  std::vector<NamedView> opened;
  for (SourceView* view : views) {
    std::optional<Names> given = view->all_names ? std::nullopt : view->snapshot->take_names();
    opened.push_back(given ? take(open_one(*std::move(given), *view))
                           : NamedView{view->snapshot.get(), view->all_names, view->absent});
  }
  return opened;
}

// If the sources have far more names than the worker can keep, it holds only a few tables whole at
// a time.
void Query::fetch_names(std::vector<NamedView>& views, const NamesWanted& wanted,
                        const Needs& needs) {
  std::vector<NamedView*> nameless;
  size_t series_count = 0;
  for (NamedView& view : views) {
    if (view.names == nullptr) nameless.push_back(&view);
    series_count += view.snapshot->facts().series_count;
  }
  const bool narrows = views.size() > 1 && series_count > 2 * world_.names.names_max();
  std::atomic<bool> has_thrown = false;
  std::exception_ptr thrown;
  side_by_side(nameless.size(), [&](size_t task) {
    if (has_thrown) return ok();
    NamedView& view = *nameless[task];
    const std::string& source = view.snapshot->source();
    NamesWanted own = wanted;
    if (const std::shared_ptr<NameTable> known = world_.names.find(source)) {
      own.catalog_id = known->catalog_id();
      own.known = known->size();
    }
    WEIR_ASSIGN(Names names, view.snapshot->names(own));
    WEIR_ASSIGN(view, open_one(std::move(names), views_.at(source)));
    try {
      if (narrows && view.names->size() > wanted.share) narrow(view, needs);
    } catch (...) {
      if (!has_thrown.exchange(true)) thrown = std::current_exception();
    }
    return ok();
  });
  if (thrown) std::rethrow_exception(thrown);
}

// A condition must meet no name outside the scope, since an error would quote it.
void Query::narrow(NamedView& view, const Needs& needs) {
  const SeriesId count = view.series_count();
  const std::shared_ptr<NameTable> seen =
      scope_.patterns.empty() ? view.names : view.names->within(scope_.patterns);
  std::vector<SeriesId> series = needs.select(*seen, count);
  if (series.size() > view.names->size() / 2) return;
  view.names = seen->only(std::move(series));
  views_.at(view.snapshot->source()).all_names.reset();
  world_.names.drop(view.snapshot->source());
}

std::vector<AuditEvent> Query::office_audit() {
  if (!scope_.is_whole()) return {};
  return take(world_.links.ask<std::vector<AuditEvent>>(world_.setup.own_url, AuditRequest{},
                                                        kOwnNodePatience));
}

SourceLinks Query::links_in(SensorsVersion version) {
  constexpr size_t kVersionsMax = 16;
  if (version == kNoSensors) return {};
  const std::scoped_lock lock(links_mutex_);
  auto& kept = world_.source_links;
  if (const auto known = kept.find(version); known != kept.end()) return known->second;
  if (kept.size() == kVersionsMax) kept.clear();
  const LinksRequest request{version, version != sensors()};
  return kept[version] =
             take(world_.links.ask<SourceLinks>(world_.setup.own_url, request, kOwnNodePatience));
}

std::vector<std::string> Query::linked_to(const std::string& source, SensorsVersion version) {
  const SourceLinks links = links_in(version);
  std::set<std::string> found{source};
  for (size_t count = 0; std::exchange(count, found.size()) != found.size();) {
    for (const auto& [from, to] : links) {
      if (found.contains(from)) found.insert(to);
    }
  }
  for (const auto& [from, to] : links) {
    if (to == source) found.insert(from);
  }
  std::erase_if(found,
                [&](const auto& other) { return other == source || !location_of(other).ok(); });
  return {found.begin(), found.end()};
}

std::set<std::string> Query::all_linked(SensorsVersion version) {
  std::set<std::string> all;
  for (const auto& [from, to] : links_in(version)) all.insert({from, to});
  return all;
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

QueryOutcome Query::outcome() {
  QueryOutcome outcome{.notices = notices()};
  const std::scoped_lock lock(pin_mutex_);
  for (const auto& [source, view] : views_) {
    if (view.snapshot && view.is_listed) outcome.sources[source] = seen_in(view.snapshot->facts());
  }
  return outcome;
}

std::vector<std::string> Query::notices() {
  const std::scoped_lock lock(pin_mutex_);
  std::vector<std::string> notices;
  std::map<std::string_view, std::pair<const SourceStatus*, bool>> known;
  for (const auto& [source, trouble] : troubled_)
    known[source] = {&trouble.status, trouble.has_breaks};
  for (const auto& [source, view] : views_) {
    if (view.snapshot)
      known[source] = {&view.snapshot->facts().status, !view.snapshot->facts().breaks.empty()};
  }
  for (const auto& [source, standing] : known)
    add_notices(source, *standing.first, standing.second, notices);
  if (passed_over) notices.emplace_back(kPassedOverNotice);
  if (may_lack_marks) {
    notices.emplace_back(
        "rows have expired, so read_samples leaves out any sample whose quality has expired, or "
        "was "
        "written late and is not of the sample's own time. To see them all, name no quality");
  }
  if (withheld_back_fill) notices.emplace_back(kBackFillNotice);
  return notices;
}

}  // namespace weir
