#include "pg/conversation.h"

#include "pg/binary_values.h"
#include "pg/dialect.h"

namespace weir::pg {
namespace {

constexpr size_t kMessageBytesMax = size_t{1} << 20;

Status check_whole(const ByteReader& in) {
  return in.finished() ? ok() : invalid("malformed message");
}

Formats take_formats(ByteReader& in) {
  Formats formats;
  for (auto count = take<uint16_t>(in); count > 0; --count)
    formats.flags.push_back(take<int16_t>(in) != 0);
  return formats;
}

class Conversation {
 public:
  Conversation(Channel& channel, Executor& executor, Variables& variables)
      : channel_(channel), executor_(executor), variables_(variables) {}

  // An error ends the connection. A statement's error only goes to the client.
  Status handle(const Message& message) {
    if (message.type == 'S') return ready();
    // After an error in the extended protocol, everything up to the next Sync is skipped.
    if (failed_) return ok();
    if (message.type == 'H') return channel_.flush();

    ByteReader in(message.body);
    if (const Status handled = dispatch(message.type, in); !handled.ok()) {
      failed_ = true;
      channel_.send_error(handled);
      WEIR_TRY(channel_.flush());
    }
    return message.type == 'Q' || message.type == 'F' ? ready() : channel_.flush_if_full();
  }

  Status ready() {
    executor_.finish_batch(std::exchange(failed_, false));
    for (const auto& report : variables_.take_reports()) {
      channel_.compose('S', [&](std::string& out) {
        put_text(out, report.first);
        put_text(out, report.second);
      });
    }
    // An error leaves a transaction usable, since it has nothing to undo.
    channel_.send('Z', executor_.in_transaction() ? "T" : "I");
    return channel_.flush();
  }

 private:
  Status dispatch(char type, ByteReader& in) {
    switch (type) {
      case 'Q':
        return simple_query(take_text(in));
      case 'P':
        return parse(in);
      case 'B':
        return bind(in);
      case 'D':
        return in.fixed<char>() == 'S' ? describe_statement(take_text(in))
                                       : describe_portal(take_text(in));
      case 'E':
        return execute(in);
      case 'C':
        return close(in);
      default:
        return invalid("messages of type {} are not supported", static_cast<int>(type));
    }
  }

  Status simple_query(const std::string& text) {
    std::vector<std::string> statements = split_statements(text);
    if (statements.empty()) statements.emplace_back();
    for (const std::string& statement : statements) {
      Portal portal;
      WEIR_ASSIGN(portal.prepared.statement, parse_statement(statement));
      WEIR_ASSIGN(const auto* columns, executor_.columns_of(portal));
      if (columns != nullptr) send_row_description(channel_, *columns, portal.formats);
      WEIR_TRY(executor_.execute(portal, kAllRows));
    }
    return ok();
  }

  Status parse(ByteReader& in) {
    const std::string name = take_text(in);
    const std::vector<std::string> statements = split_statements(take_text(in));
    Prepared prepared;
    prepared.parameter_oids.resize(take<uint16_t>(in));
    for (int32_t& oid : prepared.parameter_oids) oid = take<int32_t>(in);
    WEIR_TRY(check_whole(in));
    if (statements.size() > 1) return invalid("a prepared statement holds one command");
    WEIR_ASSIGN(prepared.statement,
                parse_statement(
                    cast_arrays(statements.empty() ? "" : statements[0], prepared.parameter_oids)));
    WEIR_TRY(executor_.prepare(name, std::move(prepared)));
    channel_.send('1');
    return ok();
  }

  Status bind(ByteReader& in) {
    const std::string name = take_text(in);
    WEIR_ASSIGN(const Prepared* prepared, executor_.prepared(take_text(in)));
    Portal portal{.prepared = *prepared};
    const Formats formats = take_formats(in);
    const size_t count = take<uint16_t>(in);
    for (size_t i = 0; i < count && in.ok(); ++i) {
      std::optional<std::string> bytes;
      if (const auto size = take<int32_t>(in); size >= 0) bytes = in.raw(size);
      const int32_t oid = i < prepared->parameter_oids.size() ? prepared->parameter_oids[i] : 0;
      WEIR_ASSIGN(portal.parameters.emplace_back(),
                  read_parameter(oid, formats.binary(i), std::move(bytes)));
    }
    portal.formats = take_formats(in);
    WEIR_TRY(check_whole(in));
    WEIR_TRY(executor_.bind(name, std::move(portal)));
    channel_.send('2');
    return ok();
  }

  Status describe_statement(const std::string& name) {
    WEIR_ASSIGN(Prepared * prepared, executor_.prepared(name));
    WEIR_TRY(executor_.infer_types(*prepared));
    channel_.compose('t', [&](std::string& out) {
      put<int16_t>(out, prepared->parameter_oids.size());
      for (const int32_t oid : prepared->parameter_oids) put(out, oid);
    });
    return send_columns(prepared->described_columns ? &*prepared->described_columns : nullptr, {});
  }

  Status describe_portal(const std::string& name) {
    WEIR_ASSIGN(Portal * portal, executor_.portal(name));
    WEIR_ASSIGN(const auto* columns, executor_.columns_of(*portal));
    return send_columns(columns, portal->formats);
  }

  Status send_columns(const std::vector<ColumnInfo>* columns, const Formats& formats) {
    if (columns != nullptr) {
      send_row_description(channel_, *columns, formats);
    } else {
      channel_.send('n');
    }
    return ok();
  }

  Status execute(ByteReader& in) {
    WEIR_ASSIGN(Portal * portal, executor_.portal(take_text(in)));
    const auto rows_max = take<int32_t>(in);
    WEIR_TRY(check_whole(in));
    return executor_.execute(*portal, rows_max > 0 ? rows_max : kAllRows);
  }

  Status close(ByteReader& in) {
    if (in.fixed<char>() == 'S') {
      executor_.close_prepared(take_text(in));
    } else {
      executor_.close_portal(take_text(in));
    }
    channel_.send('3');
    return ok();
  }

  Channel& channel_;
  Executor& executor_;
  Variables& variables_;
  bool failed_ = false;
};

}  // namespace

Status converse(Channel& channel, Executor& executor, Variables& variables,
                const std::function<Status()>& still_allowed) {
  Conversation conversation(channel, executor, variables);
  WEIR_TRY(conversation.ready());
  while (true) {
    WEIR_ASSIGN(const Message message, channel.read(kMessageBytesMax));
    if (message.type == 'X') return ok();
    WEIR_TRY(still_allowed());
    WEIR_TRY(conversation.handle(message));
  }
}

}  // namespace weir::pg
