// A mark is ENTRIES/SENSORS/CHECK, and releases up to 0.3.0 gave ENTRIES/CHECK. Without the check
// digits, one that was cut at a comma would silently leave sources out. An entry is
//
//     SOURCE:POSITION:REGISTERED[:COMPLETE_THROUGH_NS[:TAKEN_BACK_NS]][~ERASURE][@HISTORY[SITE][r]]
//
// ERASURE is Snapshot::erasure, and then each of Snapshot::rule_sets after a dot.
// SITE is an "o" or a "p", in a mark that was converted at the office or at a plant.
// An "r" says that the source was retired.
#include "sql/tables/marks.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <duckdb/common/crypto/md5.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "query/sensors/sensor_history.h"
#include "sql/tables/query.h"
#include "sql/tables/tables.h"
#include "store/read/erasure_stamp.h"

namespace weir {
namespace {

using namespace duckdb;
using Origin = MarkEntry::Origin;

std::string with_check_digits(const std::string& body) {
  MD5Context digest;
  digest.Add(body);
  return body + '/' + digest.FinishHex().substr(0, 8);
}

bool read_entry(absl::string_view text, Mark& mark) {
  std::pair<absl::string_view, absl::string_view> named = absl::StrSplit(text, '@');
  const std::pair<std::string, std::string> halves = absl::StrSplit(named.first, '~');
  const std::vector<std::string> parts = absl::StrSplit(halves.first, ':');
  auto& [delivered, origin, rule_sets] = mark.entries[parts[0]];
  if (named.second.empty()) origin = Origin::old;
  delivered.is_retired = absl::ConsumeSuffix(&named.second, "r");
  if (absl::ConsumeSuffix(&named.second, "o")) origin = Origin::old_of_office;
  if (absl::ConsumeSuffix(&named.second, "p")) origin = Origin::old_of_plant;
  delivered.erasure = 0;
  const std::vector<std::string> erasure = absl::StrSplit(halves.second, '.');
  for (const std::string& hash : std::span(erasure).subspan(1)) {
    if (!absl::SimpleAtoi(hash, &rule_sets.emplace_back())) return false;
  }
  std::ranges::sort(rule_sets);
  return parts.size() >= 3 && parts.size() <= 5 &&
         (origin == Origin::old || absl::SimpleAtoi(named.second, &delivered.history.emplace())) &&
         (halves.second.empty() || absl::SimpleAtoi(erasure[0], &*delivered.erasure)) &&
         absl::SimpleAtoi(parts[1], &delivered.as_of.emplace().value) &&
         absl::SimpleAtoi(parts[2], &delivered.registered.emplace()) &&
         (parts.size() < 4 ||
          absl::SimpleAtoi(parts[3], &delivered.complete_through_ns.emplace())) &&
         (parts.size() < 5 || absl::SimpleAtoi(parts[4], &delivered.taken_back_ns.emplace()));
}

// No entry is `old`.
std::string spell(const Mark& mark) {
  std::string text;
  for (const auto& [source, entry] : mark.entries) {
    const Delivered& delivered = entry.delivered;
    text += fmt::format("{}{}:{}:{}", text.empty() ? "" : ",", source, delivered.as_of->value,
                        *delivered.registered);
    if (delivered.complete_through_ns || delivered.taken_back_ns) {
      text += fmt::format(":{}", delivered.complete_through_ns.value_or(0));
    }
    if (delivered.taken_back_ns) text += fmt::format(":{}", *delivered.taken_back_ns);
    if (delivered.erasure != 0) {
      text += fmt::format("~{}", *delivered.erasure);
      for (const uint32_t hash : entry.rule_sets) text += fmt::format(".{}", hash);
    }
    text += fmt::format("@{}", *delivered.history);
    if (entry.origin != Origin::recent) text += entry.origin == Origin::old_of_office ? 'o' : 'p';
    if (delivered.is_retired) text += 'r';
  }
  return with_check_digits(text + '/' + spell_version(mark.sensors));
}

Status check_reached(Position marked, Position reached) {
  if (marked <= reached) return ok();
  return refused("the mark is at position {}, and the chain only at {}", marked, reached);
}

Origin origin_at(const SourceLocation& location) {
  return location.sensors ? Origin::old_of_office : Origin::old_of_plant;
}

Mark take_mark(Query& query) {
  Mark mark{.sensors = query.sensors()};
  for (const SourceView* view : query.pin(query.source_names())) {
    const PinReply& facts = view->snapshot->facts();
    const Delivered now = delivered_now(facts.status, 0);
    MarkEntry& entry = mark.entries[view->snapshot->source()];
    entry.rule_sets = facts.rule_sets;
    entry.delivered = {.as_of = facts.position,
                       .registered = facts.registered,
                       .complete_through_ns = now.complete_through_ns,
                       .taken_back_ns = now.taken_back_ns,
                       .erasure = facts.erasure,
                       .history = facts.history,
                       .is_retired = now.is_retired};
  }
  return mark;
}

Result<Mark> convert(Query& query, const std::string& text, const Value& sensors) {
  WEIR_ASSIGN(Mark mark, parse_mark(text));
  if (sensors.IsNull()) return invalid("an argument is NULL");
  if (const std::string version = sensors.ToString(); version == "current") {
    mark.sensors = query.sensors();
  } else if (!version.empty()) {
    WEIR_ASSIGN(mark.sensors, read_version(version));
  }
  for (auto& [source, entry] : mark.entries) {
    if (entry.origin != Origin::old && entry.rule_sets != std::vector{kUnnamedRules}) continue;
    WEIR_ASSIGN(const SourceLocation* location, query.location_of(source));
    const PinReply& facts = query.pin({source})[0]->snapshot->facts();
    WEIR_TRY(at(source, check_reached(*entry.delivered.as_of, facts.position)));
    // A plant has no rules, so that mark is an office's.
    if (entry.origin != Origin::old && origin_at(*location) == Origin::old_of_plant) continue;
    entry.rule_sets = facts.rule_sets;
    if (entry.origin != Origin::old) continue;
    WEIR_ASSIGN(entry.delivered.history, query.history_at(*location, *entry.delivered.as_of));
    entry.origin = origin_at(*location);
  }
  return mark;
}

// The sources that are furthest behind go first. Each may use all the rows, since a step through
// part of a file reads the whole of it.
Result<Mark> next_after(Query& query, const Value& text, const Value& rows_max) {
  if (text.IsNull() || rows_max.IsNull()) return invalid("an argument is NULL");
  if (rows_max.GetValue<int64_t>() < 1) return invalid("rows must be at least 1");
  const auto rows = rows_max.GetValue<uint64_t>();
  WEIR_ASSIGN(const Mark given, parse_since(text.ToString()));
  const Mark since = given.within(query.scope());
  for (const auto& [source, entry] : since.entries) WEIR_TRY(query.location_of(source).status());
  Mark mark = take_mark(query);
  const std::vector<SourceView*> views = query.pin(query.source_names());
  std::vector<std::pair<StrideReply, std::string>> steps(views.size());
  query.side_by_side(views.size(), [&](size_t index) {
    RemoteSnapshot& snapshot = *views[index]->snapshot;
    const auto reply = snapshot.stride(changes_since(since, snapshot.source()), rows);
    if (reply.ok()) steps[index] = {*reply, snapshot.source()};
    return at(snapshot.source(), reply.status());
  });
  std::ranges::sort(steps, {}, [](const auto& step) { return step.first.wall_ns; });
  for (uint64_t taken = 0; auto& [step, source] : steps) {
    const auto before = since.entries.find(source);
    Delivered& reached = mark.entries.at(source).delivered;
    if (taken >= rows && before != since.entries.end()) {
      mark.entries[source] = before->second;
      continue;
    }
    // A mark that left the source out would say that it had not been enrolled.
    if (taken >= rows) {
      WEIR_ASSIGN(step, query.pin({source})[0]->snapshot->stride({}, 1));
    }
    taken += step.stride.rows;
    if (step.stride.position == reached.as_of) continue;
    Delivered midway = before == since.entries.end() ? Delivered() : before->second.delivered;
    midway.as_of = step.stride.position;
    midway.registered = step.stride.registered;
    midway.erasure = reached.erasure;
    midway.is_retired = false;
    midway.history = step.history;
    reached = midway;
  }
  return mark;
}

struct MarkUse final : TableUse {
  explicit MarkUse(vector<Value> given) : TableUse(Filters(0, false)), inputs(std::move(given)) {}

  vector<Value> inputs;  // none, or a mark and a version, or a mark and a count of rows
};

struct MarkScan final : GlobalTableFunctionState {
  std::optional<Value> text;
};

unique_ptr<FunctionData> bind(ClientContext&, TableFunctionBindInput& input,
                              vector<LogicalType>& types, vector<std::string>& names) {
  names = {"mark"};
  types = {LogicalType::VARCHAR};
  return make_uniq<MarkUse>(input.inputs);
}

unique_ptr<GlobalTableFunctionState> start(ClientContext& context, TableFunctionInitInput& input) {
  const vector<Value>& given = input.bind_data->Cast<MarkUse>().inputs;
  Query& query = Query::of(context);
  const Mark mark = given.empty() ? take_mark(query)
                    : given[1].type() == LogicalType::BIGINT
                        ? query.take(next_after(query, given[0], given[1]))
                        : query.take(convert(query, given[0].ToString(), given[1]));
  auto scan = make_uniq<MarkScan>();
  scan->text = mark.entries.empty() ? Value(LogicalType::VARCHAR) : Value(spell(mark));
  return scan;
}

void read_row(ClientContext&, TableFunctionInput& input, DataChunk& output) {
  const std::optional<Value> text = std::exchange(input.global_state->Cast<MarkScan>().text, {});
  if (text) output.SetValue(0, 0, *text);
  output.SetCardinality(text ? 1 : 0);
}

}  // namespace

Mark Mark::within(const TokenScope& scope) const {
  Mark mark = *this;
  std::erase_if(mark.entries, [&](const auto& entry) { return !scope.has_source(entry.first); });
  return mark;
}

Result<Mark> parse_mark(const std::string& text) {
  const std::string body = text.substr(0, text.rfind('/'));
  if (text != with_check_digits(body)) {
    return invalid("as_of takes a text that mark() gave, whole and unchanged");
  }
  const std::pair<std::string, std::string> halves = absl::StrSplit(body, '/');
  Mark mark;
  if (!halves.second.empty()) {
    WEIR_ASSIGN(mark.sensors, read_version(halves.second));
  }
  for (const absl::string_view entry : absl::StrSplit(halves.first, ',')) {
    if (!read_entry(entry, mark)) return invalid("as_of takes a text that mark() gave");
  }
  for (auto& [source, entry] : mark.entries) {
    const bool is_of_0_3_0 = halves.second.empty() && entry.origin == Origin::recent;
    if (is_of_0_3_0 && storage::ErasureStamp::unpack(*entry.delivered.erasure).by_rules.value > 0)
      entry.rule_sets = {kUnnamedRules};
  }
  return mark;
}

Result<Mark> parse_since(const std::string& text) {
  if (text == "start") return Mark();
  Result<Mark> mark = parse_mark(text);
  if (!mark.ok()) {
    return invalid("changes begin at 'start', or at a text that mark() gave, whole and unchanged");
  }
  for (const auto& [source, entry] : mark->entries) {
    if (entry.origin != Origin::old) continue;
    return refused("the mark is from release 0.2.0 or earlier. {}", kConvertMarkAdvice);
  }
  return mark;
}

ChangesScan changes_since(const Mark& since, const std::string& source) {
  const auto entry = since.entries.find(source);
  if (entry == since.entries.end()) return {};
  return {*entry->second.delivered.as_of, entry->second.delivered.history};
}

Status aim_at(const MarkEntry& entry, const SourceLocation& location, const PinReply& facts,
              ScanRequest& request) {
  const Delivered& delivered = entry.delivered;
  WEIR_TRY(check_reached(*delivered.as_of, facts.position));
  request.as_of = delivered.as_of;
  request.registered = delivered.registered;
  request.history = delivered.history;
  request.erasure = MarkedErasure{.erasure = *delivered.erasure,
                                  .of_earlier_release = entry.origin != Origin::recent,
                                  .is_of_this_site = entry.origin == origin_at(location),
                                  .rule_sets = entry.rule_sets};
  if (entry.origin != Origin::old) return ok();
  request.marked_ns = delivered.complete_through_ns;
  if (delivered.as_of <= location.unforked_through && facts.status.state != "forked") return ok();
  return refused("the mark is from release 0.2.0 or earlier and names no history, and {}. {}",
                 location.sensors ? "this chain has had more than one at that position"
                                  : "a plant cannot tell whether it has had another",
                 kConvertMarkAdvice);
}

void register_mark_table(ExtensionLoader& loader) {
  const auto add = [&](const char* name, const vector<LogicalType>& arguments) {
    TableFunction function(name, arguments, read_row, bind, start);
    adopt(function);
    loader.RegisterFunction(std::move(function));
  };
  add("weir_mark", {});
  add("weir_converted_mark", {LogicalType::VARCHAR, LogicalType::VARCHAR});
  add("weir_next_mark", {LogicalType::VARCHAR, LogicalType::BIGINT});
}

}  // namespace weir
