#include "sql/engine/database.h"

#include <duckdb.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/main/extension_helper.hpp>
#include <duckdb/main/valid_checker.hpp>

#include "sql/duckdb_repairs/aggregates.h"
#include "sql/duckdb_repairs/arithmetic.h"
#include "sql/duckdb_repairs/asof_conditions.h"
#include "sql/duckdb_repairs/calendar.h"
#include "sql/duckdb_repairs/casts.h"
#include "sql/duckdb_repairs/clock_casts.h"
#include "sql/duckdb_repairs/comparisons.h"
#include "sql/duckdb_repairs/correlated_totals.h"
#include "sql/duckdb_repairs/equal_lengths.h"
#include "sql/duckdb_repairs/exact_formulas.h"
#include "sql/duckdb_repairs/far_dates.h"
#include "sql/duckdb_repairs/fractions.h"
#include "sql/duckdb_repairs/instant_series.h"
#include "sql/duckdb_repairs/intervals.h"
#include "sql/duckdb_repairs/library_mends.h"
#include "sql/duckdb_repairs/local_days.h"
#include "sql/duckdb_repairs/null_lists.h"
#include "sql/duckdb_repairs/patterns.h"
#include "sql/duckdb_repairs/replacements.h"
#include "sql/duckdb_repairs/rounding.h"
#include "sql/duckdb_repairs/unordered_windows.h"
#include "sql/duckdb_repairs/unsound_forms.h"
#include "sql/duckdb_repairs/whole_rows.h"
#include "sql/engine/containment.h"
#include "sql/engine/description.h"
#include "sql/engine/runner.h"
#include "sql/engine/spill_files.h"
#include "sql/engine/thrifty_allocator.h"
#include "sql/postgresql/postgresql.h"
#include "sql/pushdown/percentiles.h"
#include "sql/pushdown/planning.h"
#include "sql/tables/conversion.h"
#include "sql/tables/literals.h"
#include "sql/tables/nanoseconds.h"
#include "sql/tables/query.h"
#include "sql/tables/tables.h"
#include "sql/tables/time_text.h"
#include "sql/tables/utc_clocks.h"
#include "sql/tables/volatility.h"

namespace weir {
namespace {

using namespace duckdb;

// A join hands the scan its exact keys while the other side has at most this many rows.
constexpr int kJoinKeysMax = 20000;
constexpr size_t kDescriptionsMax = 256;
constexpr size_t kKeptDescriptionBytesMax = size_t{16} << 10;
// A statement can make its columns' names and its error of any size, and the node holds them whole.
constexpr size_t kColumnNamesBytesMax = size_t{1} << 20;
constexpr size_t kErrorBytesMax = size_t{16} << 10;

void check_size(const std::vector<ColumnInfo>& columns) {
  size_t bytes = 0;
  for (const ColumnInfo& column : columns) bytes += column.name.size();
  if (columns.size() > INT16_MAX || bytes > kColumnNamesBytesMax) {
    throw BinderException("an answer has at most %d columns, with 1 MiB of names", INT16_MAX);
  }
}

Status shortened(const Status& error) {
  const std::string message = message_of(error);
  size_t size = std::min(message.size(), kErrorBytesMax);
  while (size > 0 && (message[size] & 0xc0) == 0x80) --size;  // within a character
  return {error.code(), message.substr(0, size)};
}

Status send_in_batches(DataChunk& chunk, ChunkEncoder& encoder, const Database::Send& send) {
  const std::string_view bytes = encoder.encode(chunk);
  const size_t weight =
      batch_weight(bytes.size() + encoder.bytes_saved(), chunk.size() * chunk.ColumnCount());
  if (weight <= (chunk.size() == 1 ? kRowWeightMax : kBatchWeightMax)) {
    return send(FrameKind::data, bytes);
  }
  if (chunk.size() == 1) {
    return too_large("a row of the answer takes more than {} MiB", kRowWeightMax >> 20);
  }
  const idx_t rows = std::max<idx_t>(chunk.size() / (weight / kBatchWeightMax + 1), 1);
  for (idx_t first = 0; first < chunk.size(); first += rows) {
    const idx_t count = std::min(rows, chunk.size() - first);
    DataChunk piece;
    piece.InitializeEmpty(chunk.GetTypes());
    piece.Slice(chunk, SelectionVector(first, count), count);
    WEIR_TRY(send_in_batches(piece, encoder, send));
  }
  return ok();
}

void run_script(Connection& connection, const std::string& script) {
  for (auto& statement : connection.ExtractStatements(script)) {
    const auto result = connection.Query(std::move(statement));
    if (result->HasError()) result->ThrowError();
  }
}

void configure(DBConfig& config, const WorkerSetup& setup) {
  config.options.maximum_threads = setup.threads;
  // DuckDB counts only its buffers. The rest is for series names, and for what it does not count.
  config.options.maximum_memory = setup.memory_bytes / 8 * (setup.spill_bytes > 0 ? 5 : 6);
  config.allocator = make_thrifty_allocator(setup.memory_bytes);
  configure_spilling(config, setup);
  config.options.autoload_known_extensions = false;
  config.options.autoinstall_known_extensions = false;
}

// DuckDB reads some settings for each expression that it runs, and parses the default of one that
// was never set each time. That was a twelfth of a worker's time for a small statement.
void spell_out_defaults(DBConfig& config) {
  for (const ConfigurationOption& option : DBConfig::GetOptions()) {
    if (Value value;
        option.default_value != nullptr && config.TryGetCurrentSetting(option.name, value)) {
      config.options.set_variables.emplace(option.name, std::move(value));
    }
  }
}

}  // namespace

struct Database::State {
  explicit State(const WorkerSetup& setup) : world(setup) {}

  void apply_session(const WorkerRequest& request);
  std::string recall_description(const WorkerRequest& request);
  Status execute(const WorkerRequest& request, const Send& send, bool& sent);
  Result<std::string> attempt(const WorkerRequest& request, const Send& send, bool& sent);
  void finish();
  bool is_broken() const { return ValidChecker::IsInvalidated(*database->instance); }

  World world;
  std::vector<SourceLocation> sources;
  std::optional<std::string> time_zone;  // the connection's
  // By request. PostgreSQL's drivers ask before each statement, and the catalog never changes.
  std::map<std::string, std::string> descriptions;
  unique_ptr<DuckDB> database;
  shared_ptr<Query> query;
  std::optional<Runner> runner;
};

void Database::State::finish() {
  runner->finish();
  Query::end(runner->context());
  query.reset();
}

void Database::State::apply_session(const WorkerRequest& request) {
  ClientContext& context = runner->context();
  set_speaks_postgresql(context, request.postgresql.has_value());
  if (request.time_zone == time_zone) return;
  time_zone.reset();
  if (const Status clear = check_zone_name(request.time_zone); !clear.ok()) {
    throw NotImplementedException(message_of(clear));
  }
  Value zone(request.time_zone);
  if (request.time_zone != "UTC") {
    const auto& option = DBConfig::GetConfig(context).extension_parameters.at("TimeZone");
    option.set_function(context, SetScope::SESSION, zone);
  }
  context.config.set_variables["TimeZone"] = zone;
  time_zone = request.time_zone;
}

std::string Database::State::recall_description(const WorkerRequest& request) {
  std::string key = tagged::encode(request);
  if (const auto kept = descriptions.find(key); kept != descriptions.end()) return kept->second;
  const Description described = describe_statement(runner->context(), request);
  check_size(described.columns);
  std::string description = tagged::encode(described);
  if (descriptions.size() >= kDescriptionsMax) descriptions.clear();
  if (key.size() + description.size() <= kKeptDescriptionBytesMax) {
    descriptions.emplace(std::move(key), description);
  }
  return description;
}

Status Database::State::execute(const WorkerRequest& request, const Send& send, bool& sent) {
  check_equal_lengths(runner->context(), request);
  const std::vector<ColumnInfo> columns =
      runner->start(with_exact_parameters(runner->context(), request));
  check_size(columns);
  DataChunk* chunk = runner->fetch();
  sent = true;
  size_t version = query->notices_version();
  std::vector<std::string> notices = query->notices();
  WEIR_TRY(send(FrameKind::head, tagged::encode(AnswerHead{columns, notices})));
  for (ChunkEncoder encoder(runner->context()); chunk != nullptr; chunk = runner->fetch()) {
    if (const size_t now = query->notices_version();
        std::exchange(version, now) != now && query->notices() != notices) {
      const QueryOutcome so_far = query->outcome();
      notices = so_far.notices;
      WEIR_TRY(send(FrameKind::pulse, tagged::encode(so_far)));
    }
    WEIR_TRY(send_in_batches(*chunk, encoder, send));
  }
  return ok();
}

Result<std::string> Database::State::attempt(const WorkerRequest& request, const Send& send,
                                             bool& sent) {
  if (query) finish();
  if (!request.same_sources) sources = request.sources;
  query = Query::begin(runner->context(), world, sources, request);
  try {
    apply_session(request);
    if (request.verb == WorkerRequest::Verb::check_zone) return "";
    if (request.verb == WorkerRequest::Verb::describe) return recall_description(request);
    WEIR_TRY(execute(request, send, sent));
    return tagged::encode(query->outcome());
  } catch (const std::exception& exception) {
    const Status ours = query->failure();
    return ours.ok() ? status_of_exception(exception) : ours;
  }
}

Database::Database(std::unique_ptr<State> state) : state_(std::move(state)) {}
Database::~Database() = default;

Result<std::unique_ptr<Database>> Database::open(const WorkerSetup& setup) {
  auto state = std::make_unique<State>(setup);
  try {
    link_library_mends();
    DBConfig config;
    configure(config, setup);
    config.options.load_extensions = false;
    state->database = make_uniq<DuckDB>(nullptr, &config);
    mend_casts_of_days(state->database->instance->config);
    ExtensionHelper::LoadAllExtensions(*state->database);
    // The constructor would drop optimizer extensions from `config`.
    add_plan_checks(state->database->instance->config);
    add_fraction_rules(state->database->instance->config);
    add_comparison_rules(state->database->instance->config);
    add_correlated_totals(state->database->instance->config);
    add_literal_checks(state->database->instance->config);
    ExtensionLoader loader(*state->database->instance, "weir");
    Connection connection(*state->database);
    run_script(connection, fmt::format("SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = "
                                       "'gregorian'; SET GLOBAL dynamic_or_filter_threshold = {}",
                                       kJoinKeysMax));
    declare_volatility(loader);
    mend_local_days(loader);
    mend_calendar_functions(loader);
    mend_instant_series(loader);
    count_utc_clocks(loader);
    mend_arithmetic(loader);
    keep_formulas_exact(loader);
    check_replacements(loader);
    mend_patterns(loader);
    mend_rounding(loader);
    register_null_lists(loader);
    register_clock_casts(loader);
    mend_whole_rows(loader);
    mend_intervals(loader);
    keep_equal_lengths_apart(state->database->instance->config);
    mend_aggregates(*state->database->instance);
    note_percentiles(*state->database->instance);
    mend_casts(state->database->instance->config);
    register_argument_checks(loader);
    mend_inner_statements(loader);
    register_scan_tables(loader);
    register_info_tables(loader);
    register_postgresql_functions(loader);
    refuse_far_dates(loader);
    refuse_unsound_forms(state->database->instance->config);
    run_unordered_windows_first(state->database->instance->config);
    add_asof_conditions(state->database->instance->config);
    add_planning(state->database->instance->config);
    for (const char* script :
         {kTableViewsSql, kPostgresqlMacrosSql, kRoundingMacrosSql, kLockDownSql}) {
      run_script(connection, script);
    }
    spell_out_defaults(state->database->instance->config);
    state->runner.emplace(*state->database, setup.threads);
  } catch (const std::exception& exception) {
    return at("cannot start DuckDB", status_of_exception(exception));
  }
  return std::unique_ptr<Database>(new Database(std::move(state)));
}

Result<std::string> Database::answer(const WorkerRequest& request, const Send& to_node) {
  ReplicaLinks& links = state_->world.links;
  links.begin_statement(request.is_patient);
  state_->runner->context().interrupted = false;
  const Send send = [&](FrameKind kind, std::string_view body) {
    WEIR_TRY(links.check_wanted());
    return to_node(kind, body);
  };
  bool sent = false;
  Result<std::string> answer = state_->attempt(request, send, sent);
  // No other replica could continue a scan, but one may serve a new snapshot.
  if (!answer.ok() && !sent && state_->query->lost_a_scan()) {
    answer = state_->attempt(request, send, sent);
  }
  if (answer.ok()) return answer;
  Status error = links.check_wanted();
  // The node can begin anew only until the first frame.
  if (!sent && !request.points.empty() && state_->query->lacks_a_source())
    error.Update(absl::AbortedError(shortened(answer.status()).message()));
  error.Update(shortened(answer.status()));
  return state_->is_broken() ? absl::InternalError(error.message()) : error;
}

void Database::abandon() {
  state_->world.links.abandon_statement();
  state_->runner->context().Interrupt();
}

size_t Database::plans_made() const { return state_->runner->plans_made(); }

bool Database::tidy() {
  if (state_->is_broken()) return false;
  state_->finish();
  state_->world.names.trim();
  return true;
}

}  // namespace weir
