#include "sql/query.h"

#include <algorithm>
#include <thread>

namespace weir {
namespace {

constexpr const char* kStateName = "weir";
constexpr size_t kPinsAtOnce = 16;
constexpr Duration kAuditPatience = 5s;

void add_notices(const std::string& source, const PinReply& facts,
                 std::vector<std::string>& notices) {
  if (facts.status.state != "live") {
    notices.push_back(fmt::format("{} is {}: it has delivered {}", source, facts.status.state,
                                  describe_delivery(facts.status.complete_through_ns)));
  }
  if (!facts.breaks.empty()) {
    notices.push_back(fmt::format(
        "the history of {} has a break, where samples may be missing: see lineage_breaks", source));
  }
}

}  // namespace

std::string describe_delivery(std::optional<int64_t> complete_through_ns) {
  return complete_through_ns ? "through " + format_wall(*complete_through_ns) : "nothing";
}

duckdb::shared_ptr<Query> Query::begin(duckdb::ClientContext& context, World& world,
                                       std::vector<SourceLocation> sources) {
  return context.registered_state->GetOrCreate<Query>(kStateName, world, std::move(sources));
}

Query& Query::of(duckdb::ClientContext& context) {
  const auto query = context.registered_state->Get<Query>(kStateName);
  if (!query) throw duckdb::PermissionException("Weir's tables cannot be read from here");
  return *query;
}

Query::Query(World& world, std::vector<SourceLocation> sources)
    : world_(world), sources_(std::move(sources)) {}

std::vector<std::string> Query::source_names() const {
  std::vector<std::string> names;
  names.reserve(sources_.size());
  for (const SourceLocation& location : sources_) names.push_back(location.source);
  return names;
}

Status Query::pin_one(const std::string& source, SourceView& view) {
  std::unique_ptr<NameTable>& names = world_.names.at(source);
  const PinRequest request{.source = source,
                           .lease = world_.setup.time_limit,
                           .catalog_id = names ? names->catalog_id() : 0,
                           .names_known = names ? names->size() : 0};
  const auto location = std::ranges::find(sources_, source, &SourceLocation::source);
  WEIR_ASSIGN(auto snapshot, RemoteSnapshot::pin(world_.links, *location, request));
  const PinReply& facts = snapshot->facts();
  if (!names || facts.first_name == 0)
    names = std::make_unique<NameTable>(source, facts.catalog_id);
  WEIR_TRY(names->extend(facts.names));
  if (names->size() < facts.series_count) return corrupt("{}: series names are missing", source);
  view = {std::move(snapshot), names.get()};
  return ok();
}

std::vector<SourceView*> Query::pin(const std::vector<std::string>& sources) {
  const std::scoped_lock lock(pin_mutex_);
  std::vector<SourceView*> views;
  std::vector<size_t> unpinned;
  for (const std::string& source : sources) {
    world_.names.try_emplace(source);
    views.push_back(&views_[source]);
    if (!views.back()->snapshot) unpinned.push_back(views.size() - 1);
  }
  std::vector<Status> outcomes(unpinned.size());
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t task = next++; task < unpinned.size(); task = next++) {
      outcomes[task] = pin_one(sources[unpinned[task]], *views[unpinned[task]]);
      if (!outcomes[task].ok()) next = unpinned.size();
    }
  };
  {
    std::vector<std::jthread> helpers;
    while (helpers.size() + 1 < std::min(unpinned.size(), kPinsAtOnce)) helpers.emplace_back(work);
    work();
  }
  for (const Status& outcome : outcomes) {
    if (!outcome.ok()) fail(outcome);
  }
  return views;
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

QueryOutcome Query::outcome() {
  const std::scoped_lock lock(pin_mutex_);
  QueryOutcome outcome;
  for (const auto& [source, view] : views_) {
    if (!view.snapshot) continue;
    const PinReply& facts = view.snapshot->facts();
    outcome.sources[source] = {.position = facts.position,
                               .lineage = static_cast<uint32_t>(facts.breaks.size() + 1),
                               .state = facts.status.state,
                               .complete_through_ns = facts.status.complete_through_ns};
    add_notices(source, facts, outcome.notices);
  }
  return outcome;
}

}  // namespace weir
