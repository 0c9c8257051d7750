// The receiver's end of a transfer, and the one scheduler of a process's port
// (docs/internals/transfer.md). It asks for what its sinks lack, piece by piece, of whichever
// holder has room, so each holder gives as much as it can. A piece that is late is asked for again,
// of another holder if there is one.
#pragma once

#include <list>
#include <optional>

#include "base/timer.h"
#include "transfer/piece.h"

namespace weir::transfer {

// The carrier must outlive the fetcher's tasks. A name means one holder, whatever its carrier.
struct Holder {
  Carrier* carrier = nullptr;
  std::string name;
};

enum class Urgency : uint8_t {
  needed,  // somebody waits for it
  spare,   // it waits while this node or the holder is behind
};

struct Want {
  // Groups take turns. Within one, the least `order` goes first.
  std::string group;
  uint64_t order = 0;
  // All holders must have the very same bytes under this name.
  std::string item;
  std::vector<Holder> holders;
  std::shared_ptr<Sink> sink;
  Urgency urgency = Urgency::needed;  // of its whole group, from now on
  // Through a WAN. If such items wait, that does not show that this node's port is short.
  bool is_from_afar = false;
};

// Lives on the loop, and must outlive its fetches.
class Fetcher {
  struct Job;

 public:
  // Destroying it ends the fetch, and `done` does not run.
  class Fetch {
   public:
    Fetch() = default;
    // False once it has ended.
    explicit operator bool() const;
    // One that has refused the item stays out.
    void set_holders(const std::vector<Holder>& holders) const;

   private:
    friend class Fetcher;
    struct End {
      void operator()(Job* job) const;
    };
    std::unique_ptr<Job, End> job_;
  };

  // A holder that has been silent for this long counts as gone.
  static constexpr Duration kSilenceMax = 10s;

  explicit Fetcher(Runtime& runtime);
  Fetcher(const Fetcher&) = delete;
  ~Fetcher();

  // `done` runs once the sink is whole or has failed, or each holder has refused or is gone. That
  // is never before this returns. It gets `not_found` only if no holder has given another reason.
  [[nodiscard]] Fetch fetch(Want want, Callback<Status> done);
  // For the fetches that the group has now.
  void set_urgency(const std::string& group, Urgency urgency);
  // For each holder, while something else needs most of the port.
  void limit(std::optional<double> bytes_per_s) { bytes_per_s_max_ = bytes_per_s; }

  // Whether needed items pile up, as they do when this node's port is the limit. That is true for
  // at most two minutes on end.
  bool is_behind() const;
  // Running totals. The second is of pieces that were late, and so may have come twice.
  uint64_t fetched_bytes() const { return fetched_bytes_; }
  uint64_t late_bytes() const { return late_bytes_; }

 private:
  struct Path;
  struct Group;
  struct Flight;
  using Flights = std::list<Flight>;

  std::shared_ptr<Path> path_to(const Holder& holder);
  void set_holders(Job& job, const std::vector<Holder>& holders);
  void advance_soon();
  void advance();
  bool has_a_pile() const;
  bool ask_for(Group& group);
  uint64_t room_on(const Path& path, Urgency urgency) const;
  void ask(Job& job, const std::shared_ptr<Path>& path, Extent extent);
  void ended(Flights::iterator flight, const Outcome& outcome);
  void stand_down(Flight& flight);
  void drop(Flights::iterator flight);
  void tick();
  void watch_flights();
  std::optional<Status> verdict_on(const Job& job) const;
  void judge(Job& job);
  void remove(Job& job);

  Runtime& runtime_;
  std::map<std::string, std::shared_ptr<Path>> paths_;
  std::map<std::string, std::shared_ptr<Group>> groups_;
  Flights flights_;
  // The first and the last tick of a spell in which needed items have piled up.
  Duration piled_since_ = Duration::min();
  Duration piled_at_ = Duration::min();
  uint64_t turns_ = 0;
  std::optional<double> bytes_per_s_max_;
  uint64_t fetched_bytes_ = 0;
  uint64_t late_bytes_ = 0;
  bool is_ticking_ = false;
  bool will_advance_ = false;
  Timer next_piece_;
  Lifetime lifetime_;
};

}  // namespace weir::transfer
