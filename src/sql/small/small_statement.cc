#include "sql/small/small_statement.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <numeric>

#include "lines/line_protocol.h"
#include "query/notices.h"
#include "sql/small/scan_clauses.h"

namespace weir {
namespace {

using Kind = Pick::Kind;
using Merge = Pick::Merge;

constexpr size_t kStatementBytesMax = size_t{16} << 10;
constexpr size_t kPicksMax = 64;
// time_bucket counts from Monday, 3 January 2000.
constexpr int64_t kBucketOriginNs = Duration(10959 * 24h).count();
constexpr size_t kSieveCountMax = 1'000'000;

bool is_plain(std::string_view text) {
  return text.size() <= kStatementBytesMax && text.find('\0') == text.npos && is_utf8(text);
}

// Whether the word alone is a keyword, a value or a whole row, in either dialect. It may then mean
// that although an alias is spelled alike.
bool has_own_meaning(std::string_view word) {
  constexpr std::array kWords{"all",       "true",           "false",        "null", "default",
                              "localtime", "localtimestamp", "session_user", "user", "samples"};
  return word.starts_with("current_") || std::ranges::count(kWords, word) > 0;
}

// An item of the select list, or of a later clause. Its table is not known while the list is read.
struct Item {
  std::string column;  // if that is all it is
  Pick pick;           // otherwise
  std::string alias;
};

struct Aggregate {
  std::string_view function;
  std::string_view column;
  Merge merge;
  Shape shape;
  int cell;
};

constexpr std::array<Aggregate, 15> kAggregates{{
    {"count", "*", Merge::count, Shape::bigint, PartialScan::rows},
    {"count", "value", Merge::count, Shape::bigint, PartialScan::numbers},
    {"count", "int_value", Merge::count, Shape::bigint, PartialScan::integers},
    {"sum", "value", Merge::sum, Shape::real, PartialScan::sum},
    {"avg", "value", Merge::mean, Shape::real, PartialScan::sum},
    {"min", "value", Merge::least, Shape::real, PartialScan::min},
    {"max", "value", Merge::greatest, Shape::real, PartialScan::max},
    {"arg_max", "value", Merge::newest, Shape::real, PartialScan::newest},
    {"sum", "int_value", Merge::sum, Shape::wide, PartialScan::int_sum},
    {"min", "int_value", Merge::least, Shape::hugeint, PartialScan::int_min},
    {"max", "int_value", Merge::greatest, Shape::hugeint, PartialScan::int_max},
    {"min", "time", Merge::least, Shape::timestamp, ScanColumn::kRowTime},
    {"max", "time", Merge::greatest, Shape::timestamp, PartialScan::last_ns},
    {"min", "time_ns", Merge::least, Shape::bigint, ScanColumn::kRowTime},
    {"max", "time_ns", Merge::greatest, Shape::bigint, PartialScan::last_ns},
}};

uint32_t cells_of(const Pick& pick) {
  const uint32_t own = ScanColumn{.shape = pick.shape, .cell = pick.cell}.cells();
  if (pick.kind != Kind::aggregate) return own;
  if (pick.merge == Merge::mean) return own | 1U << PartialScan::numbers;
  return pick.merge == Merge::newest ? own | 1U << PartialScan::newest_ns : own;
}

class Reader {
 public:
  explicit Reader(Words& in) : in_(in) {}

  SmallStatement read() {
    const bool has_list = in_.take("select");
    if (has_list && !in_.take("*")) {
      do {
        items_.push_back(read_item());
        if (in_.take("as")) items_.back().alias = in_.name();
      } while (items_.size() < kPicksMax && in_.take(","));
    }
    in_.expect("from");
    in_.free_literals(true);
    table_ = &read_table(in_, statement_);
    in_.expect("where");
    read_conditions(in_, statement_);
    in_.free_literals(false);
    if (items_.empty()) {
      for (const ScanColumn& column : *table_) items_.push_back({column.name});
    }
    for (const Item& item : items_) statement_.picks.push_back(pick_of(item));
    if (in_.take("group")) read_groups();
    if (in_.take("order")) read_orders();
    in_.free_literals(true);
    if (in_.take("limit")) statement_.limit = in_.number();
    in_.take(";");
    plan_scan();
    return std::move(statement_);
  }

 private:
  Item read_item() {
    std::string name = in_.name();
    if (name == "tags" && in_.is("["))
      return {.pick = {.kind = Kind::tag, .tag = read_tag_name(in_)}};
    if (name == "time_ns" && in_.take("//")) {
      const TimeBucket bucket{in_.number(), in_.take("*") ? in_.number() : 1};
      // Then the product cannot overflow.
      in_.require(bucket.factor > 0 && bucket.factor <= bucket.width_ns);
      return bucket_item(bucket, Shape::bigint);
    }
    if (!in_.take("(")) return {std::move(name)};
    Item call = name == "time_bucket" || name == "date_trunc" ? read_bucket(name == "date_trunc")
                                                              : read_aggregate(name);
    in_.expect(")");
    return call;
  }

  Item bucket_item(TimeBucket bucket, Shape shape) {
    in_.require(statement_.bucket.value_or(bucket) == bucket);
    statement_.bucket = bucket;
    return {.pick = {.kind = Kind::bucket, .shape = shape}};
  }

  Item read_bucket(bool is_unit) {
    const std::optional<PlainLength> width = is_unit ? plain_length(1, in_.text()) : in_.length();
    in_.require(width && (in_.in_utc() || (!is_unit && !width->is_in_days)));
    in_.expect(",");
    in_.require(in_.name() == "time");
    return bucket_item(TimeBucket::of_times(width ? width->length.count() : 1), Shape::timestamp);
  }

  Item read_aggregate(const std::string& function) {
    const bool of_all = in_.take("*");
    const std::string column = of_all ? "*" : in_.name();
    const auto* found = std::ranges::find_if(kAggregates, [&](const Aggregate& one) {
      return one.function == function && one.column == column;
    });
    in_.require(found != kAggregates.end());
    if (found == kAggregates.end()) return {};
    std::string by;
    if (found->merge == Merge::newest) {
      in_.expect(",");
      by = in_.name();
      in_.require(by == "time" || by == "time_ns");
    }
    return {.pick = {.kind = Kind::aggregate,
                     .shape = found->shape,
                     .cell = found->cell,
                     .merge = found->merge,
                     .is_by_micros = by == "time"}};
  }

  const ScanColumn* column_named(const std::string& name) const {
    const auto found = std::ranges::find(*table_, name, &ScanColumn::name);
    return found != table_->end() ? &*found : nullptr;
  }

  Pick pick_of(const Item& item) {
    if (item.column.empty()) return item.pick;
    const ScanColumn* column = column_named(item.column);
    in_.require(column != nullptr);
    if (column == nullptr) return {};
    if (column->shape == Shape::name) return {.name = NameColumn(column - table_->data())};
    return {.kind = column->cell == ScanColumn::kRowTime ? Kind::time : Kind::cell,
            .shape = column->shape,
            .cell = column->cell};
  }

  // The two dialects agree that a bare name in ORDER BY is an alias before it is a column, and in
  // GROUP BY the other way round. They differ on its case, and on an alias within an expression.
  Pick read_reference(bool prefers_alias) {
    const std::vector<Pick>& picks = statement_.picks;
    if (in_.is_number()) {
      const size_t index = in_.number() - 1;
      in_.require(index < picks.size());
      return picks[std::min(index, picks.size() - 1)];
    }
    const Item item = read_item();
    const bool is_bare = !item.column.empty();
    const auto may_be_meant = [&](const Item& one) {
      return is_bare ? absl::EqualsIgnoreCase(one.alias, item.column)
                     : prefers_alias && absl::StartsWithIgnoreCase(one.alias, "time");
    };
    const auto aliased = std::ranges::find_if(items_, may_be_meant);
    if (aliased == items_.end()) return pick_of(item);
    in_.require(is_bare && aliased->alias == item.column && !has_own_meaning(item.column) &&
                std::ranges::count_if(items_, may_be_meant) == 1 &&
                std::ranges::count(items_, item.column, &Item::column) == 0 &&
                (prefers_alias || column_named(item.column) == nullptr));
    return picks[aliased - items_.begin()];
  }

  void read_groups() {
    in_.expect("by");
    std::vector<Pick>& groups = statement_.groups.emplace();
    if (in_.take("all")) {
      std::ranges::copy_if(statement_.picks, std::back_inserter(groups),
                           [](const Pick& pick) { return pick.kind != Kind::aggregate; });
      return;
    }
    do {
      groups.push_back(read_reference(false));
    } while (groups.size() < kPicksMax && in_.take(","));
  }

  void read_orders() {
    in_.expect("by");
    do {
      const Pick pick = read_reference(true);
      in_.require(pick.kind == Kind::time || pick.kind == Kind::bucket ||
                  (pick.kind == Kind::name && pick.name != NameColumn::tags));
      statement_.orders.push_back({pick, !in_.take("asc") && in_.take("desc")});
    } while (statement_.orders.size() < kPicksMax && in_.take(","));
  }

  void plan_scan() {
    const auto is_aggregate = [](const Pick& pick) { return pick.kind == Kind::aggregate; };
    if (!statement_.groups && std::ranges::any_of(statement_.picks, is_aggregate))
      statement_.groups.emplace();
    uint32_t cells = 0;
    for (const Pick& pick : statement_.picks) cells |= cells_of(pick);
    if (statement_.groups) {
      plan_partial_scan(cells);
    } else {
      plan_sieve();
    }
    statement_.wanted_cells = with_cells_for_notices(statement_.kind, cells);
  }

  void plan_partial_scan(uint32_t cells) {
    const std::vector<Pick>& groups = *statement_.groups;
    const auto is_shown = [&](const Pick& pick) {
      return pick.kind == Kind::aggregate || std::ranges::count(groups, pick) > 0;
    };
    const auto is_steady = [](const Pick& pick) {
      return pick.kind == Kind::name || pick.kind == Kind::tag || pick.kind == Kind::bucket;
    };
    in_.require(std::holds_alternative<SampleScan>(statement_.kind) &&
                std::ranges::all_of(groups, is_steady) &&
                std::ranges::all_of(statement_.picks, is_shown) &&
                std::ranges::all_of(statement_.orders, is_shown, &SmallStatement::Order::pick));
    constexpr uint32_t kOfTimes = 1U << PartialScan::rows | 1U << PartialScan::last_ns;
    PartialScan scan{.of_values = (cells & ~kOfTimes) != 0,
                     .of_integers = cells >> PartialScan::integers != 0};
    if (const std::optional<TimeBucket>& bucket = statement_.bucket) {
      const bool is_quotient = bucket->factor != 0;
      scan.grain_ns = is_quotient ? bucket->width_ns : std::gcd(bucket->width_ns, kBucketOriginNs);
      // Division rounds toward zero, so its steps lie otherwise before 1970.
      if (is_quotient) scan.merge_from_ns = 0;
    }
    statement_.kind = scan;
  }

  void plan_sieve() {
    in_.require(!statement_.bucket);
    auto* samples = std::get_if<SampleScan>(&statement_.kind);
    const std::vector<SmallStatement::Order>& orders = statement_.orders;
    if (samples == nullptr || orders.empty() || orders.front().pick.kind != Kind::time ||
        statement_.limit.value_or(SIZE_MAX) > kSieveCountMax) {
      return;
    }
    samples->sieve = {.count = *statement_.limit, .latest = orders.front().is_descending};
  }

  Words& in_;
  SmallStatement statement_;
  std::vector<Item> items_;
  const ScanColumns* table_ = nullptr;
};

}  // namespace

int64_t TimeBucket::of(int64_t time_ns) const {
  if (factor != 0) return time_ns / width_ns * factor;
  const __int128 since_ns = __int128{time_ns} - kBucketOriginNs;
  const __int128 start_ns = time_ns - (since_ns % width_ns + width_ns) % width_ns;
  return static_cast<int64_t>(start_ns / 1000);
}

SqlType Pick::type() const {
  switch (shape) {
    case Shape::timestamp:
      return SqlType::timestamptz;
    case Shape::interval:
      return SqlType::interval;
    case Shape::bigint:
      return SqlType::int64;
    case Shape::hugeint:
    case Shape::wide:
      return SqlType::numeric;
    case Shape::real:
      return SqlType::float64;
    default:
      return kind == Kind::name && name == NameColumn::tags ? SqlType::json : SqlType::text;
  }
}

std::optional<SmallStatement> read_small_statement(const SqlRequest& request,
                                                   const std::string& time_zone, int64_t now_ns) {
  const auto has_plain_text = [](const Parameter& one) { return one.text && is_plain(*one.text); };
  if (!is_plain(request.statement) || !std::ranges::all_of(request.parameters, has_plain_text))
    return {};
  Words in(request, time_zone == "UTC", now_ns);
  SmallStatement statement = Reader(in).read();
  if (!in.is_finished() || statement.limit == 0) return {};
  std::string& outline = statement.outline = std::move(in.outline());
  ((outline += '\0') += request.postgresql ? 'Z' : 'z') += time_zone;
  for (const Parameter& parameter : request.parameters)
    (outline += '\0') += static_cast<char>(parameter.type);
  return statement;
}

}  // namespace weir
