#include "pg/conversation.h"

#include "pg/binary_values.h"
#include "pg/dialect.h"
#include "sql/protocol/tokens.h"

namespace weir::pg {
namespace {

constexpr size_t kMessageBytesMax = size_t{1} << 20;
constexpr Duration kIdleCheckInterval = 1s;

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

  // Gives whether the client stays.
  Result<bool> answer_until_idle(const std::function<Status()>& still_allowed) {
    for (bool has_message = true; has_message;) {
      // A cancel that came while the client had all its answers was too late for them.
      if (answered_) executor_.forget_cancel();
      WEIR_ASSIGN(const bool stays, answer_next(still_allowed));
      if (!stays) return false;
      WEIR_ASSIGN(has_message, await_message());
    }
    channel_.rest();
    return true;
  }

 private:
  Result<bool> answer_next(const std::function<Status()>& still_allowed) {
    Charge charge(executor_.allowance());
    WEIR_ASSIGN(const Message message, channel_.read(kMessageBytesMax, &charge));
    if (message.type == 'X') return false;
    answered_ = message.type == 'Q' || message.type == 'S' || message.type == 'H';
    WEIR_TRY(still_allowed());
    WEIR_TRY(handle(message));
    return true;
  }

  // False as soon as the session has nothing that could run out while it waits.
  Result<bool> await_message() {
    const Duration limit =
        executor_.in_transaction() ? variables_.idle_in_transaction_timeout() : 0s;
    const Duration began = monotonic_now();
    while (limit > 0s || executor_.has_open_results()) {
      if (channel_.has_input_within(limit > 0s ? std::min(limit, kIdleCheckInterval)
                                               : kIdleCheckInterval))
        return true;
      if (limit > 0s && monotonic_now() - began >= limit) {
        return absl::CancelledError(
            "the session was ended at its idle_in_transaction_session_timeout");
      }
      executor_.drop_failed_results();
      channel_.rest();
    }
    return false;
  }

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
    Tokens script(text);
    std::string_view statement = script.next_statement();
    do {
      Portal portal;
      WEIR_ASSIGN(portal.prepared.statement, parse_statement(statement, executor_.allowance()));
      WEIR_ASSIGN(const auto* columns, executor_.columns_of(portal));
      if (columns != nullptr) send_row_description(channel_, *columns, portal.formats);
      WEIR_TRY(executor_.execute(portal, kAllRows));
      WEIR_TRY(channel_.flush_if_full());
      statement = script.next_statement();
    } while (!statement.empty());
    return ok();
  }

  Status parse(ByteReader& in) {
    const std::string name = take_text(in);
    const std::string text = take_text(in);
    Prepared prepared;
    prepared.parameter_oids.resize(take<uint16_t>(in));
    for (int32_t& oid : prepared.parameter_oids) oid = take<int32_t>(in);
    WEIR_TRY(check_whole(in));
    Tokens script(text);
    const std::string_view statement = script.next_statement();
    if (!script.next_statement().empty()) return invalid("a prepared statement holds one command");
    const std::set<size_t> open_arrays = find_arrays(statement, prepared.parameter_oids);
    WEIR_ASSIGN(prepared.statement, parse_statement(statement, executor_.allowance()));
    WEIR_TRY(executor_.infer_arrays(prepared, open_arrays));
    WEIR_TRY(executor_.prepare(name, std::move(prepared), statement.size()));
    channel_.send('1');
    return ok();
  }

  Status bind(ByteReader& in) {
    const std::string name = take_text(in);
    const std::string statement = take_text(in);
    WEIR_ASSIGN(const Prepared* prepared, executor_.prepared(statement));
    Charge charge(executor_.allowance());  // a parameter's text may be longer than its bytes
    Portal portal{.prepared = *prepared};
    const Formats formats = take_formats(in);
    const size_t count = take<uint16_t>(in);
    for (size_t i = 0; i < count && in.ok(); ++i) {
      std::optional<std::string> bytes;
      if (const auto size = take<int32_t>(in); size >= 0) bytes = in.raw(size);
      WEIR_ASSIGN(Parameter parameter, prepared->parameter(i, formats.binary(i), std::move(bytes)));
      WEIR_TRY(charge.add(sizeof parameter + (parameter.text ? parameter.text->size() : 0)));
      portal.parameters.push_back(std::move(parameter));
    }
    portal.formats = take_formats(in);
    WEIR_TRY(check_whole(in));
    WEIR_TRY(executor_.bind(name, statement, std::move(portal)));
    channel_.send('2');
    return ok();
  }

  Status describe_statement(const std::string& name) {
    WEIR_ASSIGN(Prepared * prepared, executor_.prepared(name));
    WEIR_TRY(executor_.infer_types(name));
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
  bool answered_ = true;
};

}  // namespace

Result<AnswerMessages> begin_conversation(Channel& channel, Executor& executor,
                                          Variables& variables,
                                          std::function<Status()> still_allowed) {
  Conversation conversation(channel, executor, variables);
  WEIR_TRY(conversation.ready());
  return AnswerMessages([conversation, still_allowed = std::move(still_allowed)]() mutable {
    return conversation.answer_until_idle(still_allowed);
  });
}

}  // namespace weir::pg
