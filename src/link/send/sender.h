// A plant node's end of the link (docs/operate/link.md). Every node has one for as long as it runs.
// The leader's writes a file each tick; the others keep its cursors, ready to go on. Nothing here
// ever delays a write.
//
//     Sender sender(runtime, store, host, options);
//     sender.start();
//     Task stored = sender.tick();  // once every `budget.tick()`
#pragma once

#include <memory>

#include "base/metrics.h"
#include "link/format/keys.h"
#include "link/format/manifest.h"
#include "link/outbox/outbox.h"
#include "link/plan/budget.h"
#include "link/send/sweep_phase.h"
#include "store/plant_store.h"

namespace weir {

// What the sender needs of its plant. Called on the loop.
class SenderHost {
 public:
  virtual ~SenderHost() = default;

  // Proposes a log entry that closes no tick and counts as no write. Where it is applied, on every
  // node, it goes to Sender::restore. It may be lost. The newest must outlive log trimming.
  virtual void note(std::string cursors) = 0;
  // This node cannot write its outbox: pass the leadership to a peer whose sender says
  // `outbox_writable`, if there is one. Repeated every few seconds.
  virtual void hand_over() = 0;

  // The log time that a boundary proposed now would get; on other nodes, the newest known.
  virtual Duration log_time() const = 0;
  // False once this node has known of no leader for a few seconds: it then sends its health.
  virtual bool has_quorum() const = 0;
  // The sender adds `version`, `unsent_bytes` and its own alarms.
  virtual PlantHealth health() const = 0;
  // The end of a damaged last copy, which cannot be sent again.
  virtual std::optional<Boundary> lost_through() const { return {}; }

  // Where a plant has a sender for each of several diodes (link/paths/senders.h): the session that
  // they share, and where the store must be pinned if this one needs what follows `position`.
  virtual std::optional<uint64_t> session() const { return {}; }
  virtual Position pin_for(Position position) { return position; }
};

// Where all calls to the outbox of that diode run.
inline std::string outbox_lane(uint32_t link) { return "outbox" + std::string(link, '+'); }

struct SenderOptions {
  Budget budget;
  std::vector<SigningKey> keys;  // each signs every file
  std::shared_ptr<Outbox> outbox;
  uint64_t outbox_bytes_max = uint64_t{2} << 30;
  // For a diode that never deletes: the sender removes its own files after this long.
  std::optional<Duration> remove_after;
  uint32_t link = 0;  // as in the manifest
  uint32_t links = 1;
};

struct SenderStats {
  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t failed_files = 0;
  Position sent;           // all up to here has left at least once
  Position sending_after;  // as in the manifest
  uint64_t unsent_bytes = 0;
  std::vector<Range> resending;
  std::optional<double> resend_mbit;  // what the link is held to meanwhile
  bool stalled = false;               // the outbox is not draining
  KeptBudget budget;
};

// Lives on the loop, and may be destroyed at any time, before its store and its host.
class Sender {
 public:
  // Pins what the link still needs in `store`, on every node.
  Sender(Runtime& runtime, PlantStore& store, SenderHost& host, const SenderOptions& options);
  ~Sender();
  void start();
  // Call once every `Budget::tick` on the leader, and twice a second or more on the other nodes.
  // The leader then closes its tick, and runs the returned task once that span is in the store, or
  // at once if none was needed. If the task is late or dropped, the file leaves without the span.
  Task tick();

  // Takes the newest note: at a start, and whenever one is applied. With none, everything in the
  // store counts as unsent.
  void restore(std::string_view cursors);
  // The note of a sender that has sent all up to `head` on time, for a history built offline.
  static std::string note_of_all_sent(const Boundary& head);

  // Call `lead` once this node leads and has applied an entry of its own term.
  void lead();
  void follow();

  // Sends the spans that a telephone code (resend_code.h) names, at spare link rate, and goes on
  // after a failover. Returns the part that the plant has. `refused` unless leading; `invalid` for
  // a mistyped code or another chain's; `not_found` if nothing is left of the range.
  // Until it is over, the link stays below `mbit` (resend_limit.h).
  Result<Range> resend(std::string_view code, std::optional<double> mbit = {});

  // For the senders of several diodes, once a tick: see Schedule.
  std::optional<SweepPhase> phase() const;
  void keep_clear_of(std::span<const SweepPhase> others);

  bool outbox_writable() const;
  SenderStats stats() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics, const Metrics::Labels& labels = {}) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weir
