#include "pg/executor.h"

#include <algorithm>

#include "pg/dialect.h"
#include "pg/types.h"

namespace weir::pg {
namespace {

constexpr size_t kPreparedMax = 1024;
constexpr size_t kPortalsMax = 64;

template <class Value>
Status keep(std::map<std::string, Value>& kept, size_t count_max, std::string_view kind,
            const std::string& name, Value value) {
  if (name.empty()) kept.erase(name);
  if (kept.size() >= count_max)
    return too_large("a connection may keep {} of kind {}", count_max, kind);
  if (kept.emplace(name, std::move(value)).second) return ok();
  return refused("{} \"{}\" already exists", kind, name);
}

template <class Value>
Result<Value*> look_up(std::map<std::string, Value>& kept, std::string_view kind,
                       const std::string& name) {
  const auto found = kept.find(name);
  if (found == kept.end()) return not_found("{} \"{}\" does not exist", kind, name);
  return &found->second;
}

}  // namespace

Executor::Executor(Channel& channel, Session& session, Variables& variables,
                   std::function<bool()> abandoned, std::function<Status()> still_allowed)
    : channel_(channel),
      session_(session),
      variables_(variables),
      still_allowed_(std::move(still_allowed)) {
  restart_timeout();
  session_.watch([this, abandoned = std::move(abandoned)] {
    return abandoned() || std::chrono::steady_clock::now() > deadline_;
  });
}

Status Executor::prepare(const std::string& name, Prepared prepared) {
  return keep(prepared_, kPreparedMax, "prepared statement", name, std::move(prepared));
}

Status Executor::bind(const std::string& name, Portal portal) {
  return keep(portals_, kPortalsMax, "cursor", name, std::move(portal));
}

Result<Prepared*> Executor::prepared(const std::string& name) {
  return look_up(prepared_, "prepared statement", name);
}

Result<Portal*> Executor::portal(const std::string& name) {
  return look_up(portals_, "cursor", name);
}

Status Executor::infer_types(Prepared& prepared) {
  if (const auto* fetch = std::get_if<Fetch>(&prepared.statement)) {
    WEIR_ASSIGN(Portal * cursor, portal(fetch->cursor));
    if (cursor->results) prepared.described_columns = cursor->results->columns();
    return ok();
  }
  const auto* query = std::get_if<Query>(&prepared.statement);
  const auto* declare = std::get_if<Declare>(&prepared.statement);
  if (query == nullptr && declare == nullptr) return ok();

  std::vector<SqlType> declared;
  declared.reserve(prepared.parameter_oids.size());
  for (const int32_t oid : prepared.parameter_oids) {
    declared.push_back(type_with_oid(oid) != nullptr ? type_with_oid(oid)->type : SqlType::unknown);
  }
  restart_timeout();
  WEIR_ASSIGN(Description description,
              session_.describe(translate(query != nullptr ? query->sql : declare->sql, variables_),
                                declared));
  prepared.parameter_oids.resize(std::max(declared.size(), description.parameters.size()));
  for (size_t i = 0; i < description.parameters.size(); ++i) {
    if (int32_t& oid = prepared.parameter_oids[i]; oid == 0)
      oid = type_for(description.parameters[i]).oid;
  }
  if (query != nullptr) prepared.described_columns = std::move(description.columns);
  return ok();
}

Result<const std::vector<ColumnInfo>*> Executor::columns_of(Portal& portal) {
  Portal* giver = &portal;
  if (const auto* fetch = std::get_if<Fetch>(&portal.prepared.statement)) {
    WEIR_ASSIGN(giver, this->portal(fetch->cursor));
    if (portal.formats.flags.empty()) portal.formats = giver->formats;
  }
  const auto* query = std::get_if<Query>(&giver->prepared.statement);
  if (query == nullptr) return nullptr;
  WEIR_TRY(start(*giver, query->sql));
  return &giver->results->columns();
}

Status Executor::execute(Portal& portal, uint64_t rows_max) {
  restart_timeout();
  // A copy, since a statement may close its own portal.
  return std::visit(
      [&](const auto& statement) {
        if constexpr (requires { run(statement); }) {
          return run(statement);
        } else if constexpr (requires { run(portal, statement); }) {
          return run(portal, statement);
        } else {
          return run(portal, rows_max, statement);
        }
      },
      Statement(portal.prepared.statement));
}

void Executor::finish_batch(bool failed) {
  if (!in_transaction_) end_transaction(!failed);
}

Status Executor::start(Portal& portal, const std::string& sql) {
  if (portal.results) return ok();
  if (const std::string zone = *variables_.get("timezone"); zone != session_zone_) {
    WEIR_TRY(session_.set_time_zone(zone));
    session_zone_ = zone;
  }
  restart_timeout();
  WEIR_ASSIGN(auto cursor, session_.execute(translate(sql, variables_), portal.parameters));
  WEIR_TRY(still_allowed_());
  const auto& promised = portal.prepared.described_columns;
  if (promised &&
      !std::ranges::equal(*promised, cursor->columns(), {}, &ColumnInfo::type, &ColumnInfo::type)) {
    return refused("the result's types depend on the parameters' values; cast each parameter");
  }
  portal.results.emplace(std::move(cursor), variables_.time_zone());
  return ok();
}

Status Executor::run(Portal& portal, uint64_t rows_max, const Query& query) {
  WEIR_TRY(start(portal, query.sql));
  WEIR_ASSIGN(const uint64_t rows, portal.results->send_rows(channel_, portal.formats, rows_max));
  if (rows < rows_max) return complete(fmt::format("SELECT {}", rows));
  channel_.send('s');
  return ok();
}

Status Executor::run(Portal& portal, const Copy& copy) {
  WEIR_TRY(start(portal, copy.sql));
  WEIR_ASSIGN(const uint64_t rows, portal.results->send_copy(channel_, copy.format));
  return complete(fmt::format("COPY {}", rows));
}

Status Executor::run(Portal& portal, const Declare& declare) {
  if (declare.cursor.empty()) return invalid("a cursor needs a name");
  Portal cursor{.prepared = {Query{declare.sql}},
                .parameters = portal.parameters,
                .formats = {{declare.binary}},
                .hold = declare.hold};
  WEIR_TRY(start(cursor, declare.sql));
  WEIR_TRY(bind(declare.cursor, std::move(cursor)));
  return complete("DECLARE CURSOR");
}

Status Executor::run(Portal& portal, const Fetch& fetch) {
  WEIR_ASSIGN(const auto* columns, columns_of(portal));
  if (columns == nullptr) return refused("cursor \"{}\" gives no rows", fetch.cursor);
  WEIR_ASSIGN(const uint64_t rows,
              portals_.at(fetch.cursor).results->send_rows(channel_, portal.formats, fetch.rows));
  return complete(fmt::format("FETCH {}", rows));
}

Status Executor::run(const Set& set) {
  if (set.name == "all" && !set.value) {
    variables_.reset_all();
  } else {
    WEIR_TRY(variables_.set(set.name, set.value, set.local));
  }
  return complete("SET");
}

Status Executor::run(const Begin& /*begin*/) {
  in_transaction_ = true;
  return complete("BEGIN");
}

Status Executor::run(const End& end) {
  end_transaction(end.commit);
  return complete(end.commit ? "COMMIT" : "ROLLBACK");
}

Status Executor::run(const Empty& /*empty*/) {
  channel_.send('I');
  return ok();
}

Status Executor::run(const Ignore& ignore) { return complete(ignore.tag); }

Status Executor::run(const Deallocate& deallocate) {
  std::erase_if(prepared_, [&](const auto& kept) {
    return kept.first == deallocate.name.value_or(kept.first);
  });
  return complete(deallocate.name ? "DEALLOCATE" : "DEALLOCATE ALL");
}

Status Executor::run(const DiscardAll& /*discard*/) {
  prepared_.clear();
  portals_.clear();
  variables_.reset_all();
  return complete("DISCARD ALL");
}

Status Executor::run(const Close& close) {
  std::erase_if(portals_,
                [&](const auto& kept) { return kept.first == close.cursor.value_or(kept.first); });
  return complete("CLOSE CURSOR");
}

Status Executor::complete(const std::string& tag) {
  channel_.compose('C', [&](std::string& out) { put_text(out, tag); });
  return ok();
}

void Executor::end_transaction(bool commit) {
  in_transaction_ = false;
  variables_.end_transaction(commit);
  std::erase_if(portals_, [](const auto& kept) { return !kept.second.hold; });
}

void Executor::restart_timeout() {
  const Duration timeout = variables_.statement_timeout();
  deadline_ = timeout > 0s ? std::chrono::steady_clock::now() + timeout
                           : std::chrono::steady_clock::time_point::max();
}

}  // namespace weir::pg
