// What a gateway and an office node say to each other (docs/internals/formats/gateway.md). The
// structs are tagged records, since the two are not upgraded together.
//
// A request is a verb and a body: a record after its length, and then any bytes. A reply is a byte
// with a status code, and then such a body or the error's text.
#pragma once

#include "base/tagged.h"
#include "gateway/door.h"
#include "gateway/upload.h"
#include "transfer/lender.h"

namespace weir::gateway {

// A live span may be as large as one write request, and a file is smaller.
inline constexpr size_t kRequestBytesMax = 128 << 20;

struct Nothing {};

// Sent three times a second to each node in use.
struct Look {
  static constexpr std::string_view kVerb = "look";
  struct Reply {
    std::optional<Keyring> keys;          // of all enrolled sources, unless the gateway has them
    std::map<std::string, Stock> stocks;  // without their keys
    std::vector<KeyId> ended_keys;        // with `keys`: those that were revoked or retired
  };

  uint64_t keys_digest = 0;
  std::vector<std::string> sources;
  std::map<std::string, Progress> progress;
};

inline uint64_t digest_of(const Keyring& keys) { return checksum(wire::encode(keys)); }

struct Hear {
  static constexpr std::string_view kVerb = "hear";
  using Reply = Nothing;

  std::vector<Arrival> arrivals;
};

struct Ask {
  static constexpr std::string_view kVerb = "ask";
  struct Reply {
    std::vector<Need> needs;
  };

  std::string source;
  std::vector<SpanQuestion> spans;
};

struct Outcome {
  Need need = Need::later;
  uint64_t has_bytes = 0;  // of a sealed span that the node is still at work on
};

struct PutLive {
  static constexpr std::string_view kVerb = "put-live";
  using Reply = Outcome;

  std::string source;
  LiveSpan span;
};

// Offers a sealed span, which the node then fetches from the gateway (Line::lend). While the node
// is at work on it, the answer is `lacks`, and the gateway repeats the offer.
struct PutSealed {
  static constexpr std::string_view kVerb = "put-sealed";
  static constexpr Duration kWaitMax = 4s;
  using Reply = Outcome;

  std::string source;
  SpanProof proof;
  uint64_t process = 0;  // the gateway's
  uint64_t number = 0;   // the same in each repeat
  Duration wait{};       // before the node answers `lacks`
};

// Has the node get a span of the window ready, which the gateway then fetches (Line::carrier).
struct Fetch {
  static constexpr std::string_view kVerb = "fetch";
  using Reply = Nothing;

  std::string source;
  SpanId span;
  // The plant's signed head of a file at or beyond the span. Only a gateway behind one of that
  // plant's diodes has one.
  std::string head;
};

// What a node's Fetcher calls the gateway with this token's name.
inline std::string holder_name_of(const std::string& gateway, uint64_t process) {
  return fmt::format("gateway/{}/{}", gateway, process);
}

// Gives the record, and leaves the bytes that follow it in `body`.
template <class Record>
Result<Record> take_record(std::string_view& body) {
  ByteReader in(body);
  const std::string_view record = in.sized();
  if (!in.ok()) return invalid("a message of {} bytes is cut short", body.size());
  body = in.rest();
  return tagged::decode<Record>(record);
}

template <class Record>
std::string reply_with(const Result<Record>& reply) {
  const std::string code(1, static_cast<char>(reply.status().code()));
  return code + (reply.ok() ? tagged::encode_head(*reply) : message_of(reply.status()));
}

template <class Record>
Result<Record> take_reply(std::string_view& reply) {
  if (reply.empty()) return unavailable("the office's answer is empty");
  const auto code = static_cast<absl::StatusCode>(reply.front());
  reply.remove_prefix(1);
  if (code != absl::StatusCode::kOk) return Status(code, std::string(reply));
  return take_record<Record>(reply);
}

// How a gateway reaches the nodes of one office. Used on the loop.
class Line {
 public:
  virtual ~Line() = default;

  // The URLs of their client ports.
  virtual const std::vector<std::string>& nodes() const = 0;
  // Calls run side by side, in any order. `done` runs once, later, with the reply or `unavailable`.
  virtual void call(size_t node, std::string_view verb, std::string body, Duration timeout,
                    Callback<Result<std::string>> done) = 0;

  // Lets the node fetch from `lender` for some seconds. The lender knows it by its URL.
  virtual void lend(size_t node, uint64_t process,
                    const std::shared_ptr<const transfer::Lender>& lender) = 0;
  // Why that did not work the last time, if it is known.
  virtual Status lending_failure(size_t /*node*/) const { return ok(); }
  // Fetches from the nodes, which it knows by their URLs.
  virtual transfer::Carrier& carrier() = 0;

  template <class Request>
  void ask(size_t node, const Request& request, Duration timeout,
           Callback<Result<typename Request::Reply>> done) {
    send<Request>(node, tagged::encode_head(request), timeout, std::move(done));
  }
  template <class Request>
  void send(size_t node, std::string body, Duration timeout,
            Callback<Result<typename Request::Reply>> done) {
    exchange(node, Request::kVerb, std::move(body), timeout,
             [done = std::move(done)](const Result<std::string>& reply) mutable {
               if (!reply.ok()) return done(reply.status());
               std::string_view rest = *reply;
               done(take_reply<typename Request::Reply>(rest));
             });
  }
  // As `call`, but it is counted, and can be abandoned.
  void exchange(size_t node, std::string_view verb, std::string body, Duration timeout,
                Callback<Result<std::string>> done);
  // Fails all that waits for a node which hangs, so that it can go to another.
  void abandon(size_t node, const Status& why);

  // A simulated line outlives a gateway that is killed, and must never call that one again.
  void forget_calls() { waiting_.clear(); }

  // Of the requests that were answered, and the pieces that were asked for.
  uint64_t sent_bytes() const { return sent_bytes_; }
  void count_sent(uint64_t bytes) { sent_bytes_ += bytes; }

 private:
  std::map<std::pair<size_t, uint64_t>, Callback<Result<std::string>>> waiting_;  // by node
  uint64_t calls_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace weir::gateway
