// A mark is ENTRIES/SENSORS/CHECK, and releases up to 0.3.0 gave ENTRIES/CHECK. Without the check
// digits, one that was cut at a comma would silently leave sources out. An entry is
//
//     SOURCE:POSITION:REGISTERED[:COMPLETE_THROUGH_NS[:TAKEN_BACK_NS]][~ERASURE][@HISTORY[SITE][r]]
//
// ERASURE is Snapshot::erasure, and then each of Snapshot::rule_sets after a dot.
// SITE is an "o" or a "p", in a mark of 0.2.0 or earlier that was converted at the office or at a
// plant. Before that it had no HISTORY.
// An "r" says that the source was retired.
// "SOURCE:0:0@0" stands for one that a follower has never read, and "SOURCE:0:1@0" for one that
// it could not ask when it began at "now".
#include "sql/tables/marks.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <duckdb/common/crypto/md5.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include "query/sensors/sensor_history.h"
#include "sql/tables/open_conditions.h"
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
         absl::SimpleAtoi(named.second, &delivered.history.emplace()) &&
         (halves.second.empty() || absl::SimpleAtoi(erasure[0], &*delivered.erasure)) &&
         absl::SimpleAtoi(parts[1], &delivered.as_of.emplace().value) &&
         absl::SimpleAtoi(parts[2], &delivered.registered.emplace()) &&
         (parts.size() < 4 ||
          absl::SimpleAtoi(parts[3], &delivered.complete_through_ns.emplace())) &&
         (parts.size() < 5 || absl::SimpleAtoi(parts[4], &delivered.taken_back_ns.emplace()));
}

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

bool is_unread(const MarkEntry& entry) {
  return entry.delivered.as_of == Position{} && entry.delivered.history == 0;
}

bool has_no_beginning(const MarkEntry& entry) {
  return is_unread(entry) && *entry.delivered.registered != 0;
}

Mark take_mark(Query& query, const std::vector<std::string>& sources) {
  Mark mark{.sensors = query.sensors()};
  for (const SourceView* view : query.pin(sources)) {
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

Result<Mark> pair_with_catalog(Query& query, const std::string& text, const Value& sensors) {
  WEIR_ASSIGN(Mark mark, parse_mark(text));
  if (sensors.IsNull()) return invalid("an argument is NULL");
  if (const std::string version = sensors.ToString(); version == "current") {
    mark.sensors = query.sensors();
  } else if (!version.empty()) {
    WEIR_ASSIGN(mark.sensors, read_version(version));
  }
  return mark;
}

// The sources that are furthest behind go first. Each may use all the rows, since a step through
// part of a file reads the whole of it.
Result<Mark> next_after(Query& query, const Value& text, const Value& rows_max,
                        const std::vector<std::string>& sources) {
  if (text.IsNull() || rows_max.IsNull()) return invalid("an argument is NULL");
  if (rows_max.GetValue<int64_t>() < 1) return invalid("rows must be at least 1");
  const auto rows = rows_max.GetValue<uint64_t>();
  WEIR_ASSIGN(const Mark given, parse_since(text.ToString()));
  Mark since = given.within(query.scope());
  std::erase_if(since.entries, [](const auto& entry) { return is_unread(entry.second); });
  for (const auto& [source, entry] : since.entries) WEIR_TRY(query.location_of(source).status());
  Mark mark = take_mark(query, sources);
  const std::vector<SourceView*> views = query.pin(sources);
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

Value value_of(const Mark& mark) {
  return mark.entries.empty() ? Value(LogicalType::VARCHAR) : Value(spell(mark));
}

// The next mark, and whether it is the present one. The sources that are left out are not asked,
// and stay where they were. `since` may be "now".
Result<vector<Value>> step_without(Query& query, const Value& since, const Value& rows_max,
                                   const Value& left_out) {
  if (since.IsNull() || left_out.IsNull()) return invalid("an argument is NULL");
  std::set<std::string> names;
  for (const Value& name : ListValue::GetChildren(left_out)) names.insert(name.ToString());
  std::vector<std::string> sources = query.source_names();
  std::erase_if(sources, [&](const std::string& source) { return names.contains(source); });
  const Mark present = take_mark(query, sources);
  Mark mark = present;
  Mark before;
  if (since.ToString() != "now") {
    WEIR_ASSIGN(mark, next_after(query, since, rows_max, sources));
    WEIR_ASSIGN(before, parse_since(since.ToString()));
  }
  for (const auto& [source, entry] : before.entries) {
    if (!has_no_beginning(entry) || !present.entries.contains(source)) continue;
    return refused(
        "{} could not be read when the follower began at 'now', so its place is unknown. Leave it "
        "out, and follow it with a cursor of its own",
        source);
  }
  const bool is_current = spell(mark) == spell(present);
  MarkEntry unread{{.as_of = Position{}, .registered = 0, .erasure = 0, .history = 0}};
  if (since.ToString() == "now") unread.delivered.registered = 1;
  for (const std::string& source : query.source_names()) {
    mark.entries.try_emplace(source, before.entries.try_emplace(source, unread).first->second);
  }
  return vector<Value>{value_of(mark), Value::BOOLEAN(is_current)};
}

struct MarkUse final : TableUse {
  explicit MarkUse(vector<Value> given) : TableUse(Filters(0, false)), inputs(std::move(given)) {}

  vector<Value> inputs;  // as `register_mark_table` lists them
};

struct MarkScan final : GlobalTableFunctionState {
  vector<Value> row;
};

unique_ptr<FunctionData> bind(ClientContext&, TableFunctionBindInput& input,
                              vector<LogicalType>& types, vector<std::string>& names) {
  names = {"mark"};
  types = {LogicalType::VARCHAR};
  if (input.inputs.size() == 3) {
    names.emplace_back("is_current");
    types.emplace_back(LogicalType::BOOLEAN);
  }
  return make_uniq<MarkUse>(input.inputs);
}

unique_ptr<GlobalTableFunctionState> start(ClientContext& context, TableFunctionInitInput& input) {
  const vector<Value>& given = input.bind_data->Cast<MarkUse>().inputs;
  Query& query = Query::of(context);
  auto scan = make_uniq<MarkScan>();
  if (given.size() == 3) {
    scan->row = query.take(step_without(query, given[0], given[1], given[2]));
    return scan;
  }
  const Mark mark = given.empty() ? take_mark(query, query.source_names())
                    : given[1].type() == LogicalType::BIGINT
                        ? query.take(next_after(query, given[0], given[1], query.source_names()))
                        : query.take(pair_with_catalog(query, given[0].ToString(), given[1]));
  scan->row = {value_of(mark)};
  return scan;
}

// With commas between them, as in a mark. No replica is asked.
unique_ptr<GlobalTableFunctionState> list_sources(ClientContext& context, TableFunctionInitInput&) {
  auto scan = make_uniq<MarkScan>();
  scan->row = {Value(absl::StrJoin(Query::of(context).source_names(), ","))};
  return scan;
}

void read_row(ClientContext&, TableFunctionInput& input, DataChunk& output) {
  const vector<Value> row = std::exchange(input.global_state->Cast<MarkScan>().row, {});
  for (size_t column = 0; column < row.size(); ++column) output.SetValue(column, 0, row[column]);
  output.SetCardinality(row.empty() ? 0 : 1);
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
    if (!absl::StrContains(entry, '@')) {
      return refused(
          "the mark is from release 0.2.0 or earlier, and names no history. Use what "
          "convert_mark() "
          "of release 0.4.1 makes of it, at the site that gave it");
    }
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
  if (absl::IsInvalidArgument(mark.status())) {
    return invalid("changes begin at 'start', or at a text that mark() gave, whole and unchanged");
  }
  return mark;
}

ChangesScan changes_since(const Mark& since, const std::string& source) {
  const auto entry = since.entries.find(source);
  if (entry == since.entries.end() || is_unread(entry->second)) return {};
  const Delivered& delivered = entry->second.delivered;
  return {*delivered.as_of, delivered.history, delivered.complete_through_ns};
}

Status aim_at(const MarkEntry& entry, const SourceLocation& location, const PinReply& facts,
              ScanRequest& request) {
  if (is_unread(entry)) return refused("the mark is from a follower that leaves this source out");
  const Delivered& delivered = entry.delivered;
  WEIR_TRY(check_reached(*delivered.as_of, facts.position));
  request.as_of = delivered.as_of;
  request.registered = delivered.registered;
  request.history = delivered.history;
  request.complete_ns = delivered.complete_through_ns;
  request.erasure = MarkedErasure{.erasure = *delivered.erasure,
                                  .of_earlier_release = entry.origin != Origin::recent,
                                  .is_of_this_site = entry.origin == origin_at(location),
                                  .rule_sets = entry.rule_sets};
  return ok();
}

void register_mark_table(ExtensionLoader& loader) {
  const auto add = [&](const char* name, const vector<LogicalType>& arguments,
                       table_function_init_global_t begin = start) {
    TableFunction function(name, arguments, read_row, bind, begin);
    adopt(function);
    loader.RegisterFunction(std::move(function));
  };
  add("weir_mark", {});
  add("weir_converted_mark", {LogicalType::VARCHAR, LogicalType::VARCHAR});
  add("weir_next_mark", {LogicalType::VARCHAR, LogicalType::BIGINT});
  // For `weir follow --where`.
  add("weir_step_without",
      {LogicalType::VARCHAR, LogicalType::BIGINT, LogicalType::LIST(LogicalType::VARCHAR)});
  add("weir_source_names", {}, list_sources);
  register_open_conditions(loader);
}

}  // namespace weir
