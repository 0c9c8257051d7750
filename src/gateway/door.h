// How a gateway gives an office what has crossed the diode (docs/internals/door.md).
//
// The office believes nothing that the plant has not signed. A gateway can delay or withhold, and
// that shows as lag. The structs here are tagged records, unless they hold bytes by pointer.
#pragma once

#include "base/runtime.h"
#include "link/format/diode_file.h"
#include "link/format/passage.h"
#include "link/format/span_proof.h"
#include "store/common/runs.h"

namespace weir::gateway {

// What an office has of a chain, by position, as of a moment ago. The runs shrink if it is restored
// from a backup, or loses a replica or a file.
struct Stock {
  std::vector<PublicKey> keys;
  // Why this node cannot take the chain's spans now, or empty. Another node may.
  std::string refusal;
  // It takes them, but is cut off from most replicas or waits long for them. Prefer another node.
  bool is_hampered = false;
  // The client ports of the replicas that are up, those that lack the least first. A span that
  // enters there is written once.
  std::vector<std::string> best_nodes;

  Runs rows;    // two replicas have these, as spans of either kind, or they have expired
  Runs sealed;  // the same, as sound sealed files
  Runs window;  // `fetch` can give these
  // More than one history is about, so a position does not name a span. Only `ask` can tell.
  bool by_hash = false;
  // Changes whenever an earlier `has` may have stopped being true for another reason than above.
  uint64_t generation = 0;
  // If the chain is retired: the time of its last data.
  std::optional<int64_t> ended_ns;

  bool covers(const SpanId& span) const {
    return !by_hash && (span.kind == SpanKind::live ? rows : sealed).covers(span.range);
  }
  // The end of the first run of rows.
  Position reach() const { return rows.runs.empty() ? Position{} : rows.runs.front().last; }
  bool operator==(const Stock&) const = default;
};

// From worst to best.
enum class Need : uint8_t {
  lacks,
  later,  // do not send it, and ask again: one replica has it, or none can take it yet
  has,    // two replicas have synced it, or the office will never have a use for it
};

struct SpanQuestion {
  SpanId span;
  SpanOrigin origin;
};

struct LiveSpan {
  SpanProof proof;
  std::string bytes;
};

// One diode file.
struct Arrival {
  std::string source;
  std::string head;  // its first FileHead::signed_bytes
  uint64_t file_bytes = 0;
  bool waited = false;          // it did not cross just now, and more old ones may follow
  std::vector<LiveSpan> spans;  // those that it has completed, and that the stock does not cover
  Passage passage;
};

// A gateway's own word on a chain. It shapes the status and the time left, and can put off an alarm
// for a bounded time. No row, lag or `complete_through` rests on it.
struct Progress {
  std::string gateway;                       // its name; empty for the one inside an office node
  std::optional<Duration> diode_silent_for;  // empty if no file has come since it started
  Duration running_for{};
  // Where the nearest sealed span begins that this office lacks, even if only as a file, and that
  // packets have lately come for or are waiting to give.
  std::optional<Position> filling_after;
  std::optional<uint64_t> missing_bytes;  // that must still cross the diode
  uint64_t taken_bytes = 0;               // running total of the useful packets
  uint64_t waiting_bytes = 0;             // of sealed spans that have crossed, and it `lacks`
  std::vector<Alarm> alarms;
  uint64_t unfinished_bytes = 0;  // that have crossed, and are not yet part of a whole span
  uint64_t wan_bytes_per_s = 0;   // that its last backlog has crossed at; 0 if it is not known
};

// Whether the caller is the office's own process, and has compared the bytes with their proof or
// with signed packets. What comes over a network is never `by_this_process`. It is
// `by_digest` if this process has just hashed a sealed span's bytes as it wrote them.
enum class Checked : uint8_t { no, by_this_process, by_digest };

// Used on the loop. Each callback runs exactly once, never before its call returns. `unavailable`
// and `no_space` mean "try again later", and any call may be repeated.
class Door {
 public:
  virtual ~Door() = default;

  // The enrolled chains.
  virtual std::vector<std::string> sources() const = 0;
  // Whether the office has ever said which those are.
  virtual bool knows_sources() const { return true; }
  // Null for any other. It lasts until the loop's next task.
  virtual const Stock* stock(const std::string& source) const = 0;

  // For each file, at once. There is no answer: a span that the stock does not cover a second
  // later is asked about, and put. `checked` is the head, if this process has verified the file.
  virtual void hear(Arrival arrival, const FileHead* checked) = 0;
  // The same for several of one chain, of which none may overtake another: an office takes the
  // history that it hears first for the old one.
  virtual void hear_in_order(std::vector<Arrival> arrivals) {
    for (Arrival& arrival : arrivals) hear(std::move(arrival), nullptr);
  }
  // About once a second, and five times in a catch-up. After a break, before the first `hear`.
  virtual void note(const std::string& source, Progress progress) = 0;

  static constexpr size_t kQuestionsMax = 1024;
  // Gives one answer for each span. Ask before putting a sealed span.
  virtual void ask(const std::string& source, std::vector<SpanQuestion> spans,
                   Callback<Result<std::vector<Need>>> done) = 0;

  // Fails as `put` would for a sealed span's proof, whatever the bytes. A door behind a WAN cannot
  // tell, and passes all.
  virtual Status check(const std::string& /*source*/, const SpanProof& /*proof*/) { return ok(); }
  // Gives `has` or `later`. It is `forbidden` if the proof does not hold under the office's keys,
  // or the bytes are not the proof's. Put the oldest first, and keep many under way: the office
  // works on as many as it has room for, and the others wait their turn.
  virtual void put(const std::string& source, LiveSpan span, Checked checked,
                   Callback<Result<Need>> done) = 0;
  // The file stays the caller's, and must never change. It need not be synced.
  virtual void put(const std::string& source, SpanProof proof, std::string path, Checked checked,
                   Callback<Result<Need>> done) = 0;

  // Makes a file at `path` with a sealed span of the plant's window, or gives `not_found`.
  virtual void fetch(const std::string& source, SpanId span, std::string path,
                     Callback<Status> done) = 0;
};

}  // namespace weir::gateway
