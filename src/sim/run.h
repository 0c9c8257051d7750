#pragma once

#include <map>
#include <string>

#include "base/hash.h"
#include "base/log.h"
#include "fake/scheduler.h"
#include "link/format/manifest.h"

namespace weir::sim {

// How often each notable thing happened, to show that rare branches ran.
using Marks = std::map<std::string, uint64_t>;

struct Outcome {
  std::string violation;  // the first broken promise; empty if none
  Marks marks;
  uint64_t digest = 0;  // of all that was noted: equal in two runs of one seed
};

// How large a world's spans are beside its limits.
enum class Scale : uint8_t {
  wide_link,    // most are a single shard
  narrow_link,  // each is several shards, and a few are several stripes
  cramped,      // the same, and the office's bounds hold only a few
};

// What the parts of one simulated world share: time, chance and the verdict.
class Run : public fake::Scheduler {
 public:
  using Scheduler::Scheduler;

  // Counts from 1.
  uint64_t next_id() { return ++ids_; }
  void mark(const std::string& name) { ++outcome_.marks[name]; }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    const std::string text = fmt::format(format, std::forward<Args>(args)...);
    outcome_.digest = checksum(text, outcome_.digest + now().count());
    log::info("[{:.4f}] {}", to_seconds(now()), text);
  }

  void require(const Status& kept) {
    if (kept.ok() || failed()) return;
    outcome_.violation = fmt::format("at {:.4f} s: {}", to_seconds(now()), message_of(kept));
    log::error("{}", outcome_.violation);
  }

  bool failed() const { return !outcome_.violation.empty(); }
  const Outcome& outcome() const { return outcome_; }

  // As `run_until`, but looks at `condition` only now and then, and gives up on a violation.
  template <class Condition>
  bool await(Condition condition, Duration limit) {
    for (const Duration end = now() + limit; !failed(); run_for(50ms)) {
      if (condition()) return true;
      if (now() >= end) break;
    }
    return false;
  }

  template <class Items>
  auto& pick(Items& items) {
    return items[below(items.size())];
  }

  const Scale scale = chance(0.4)   ? Scale::wide_link
                      : chance(0.8) ? Scale::narrow_link
                                    : Scale::cramped;
  // Of each shard that any plant has sent plain.
  std::map<Term, Digest> shard_hashes;

 private:
  Outcome outcome_;
  uint64_t ids_ = 0;
};

// A broken promise. The message begins with its number in docs/guarantees.md, where it has one.
inline constexpr ErrorMaker<absl::StatusCode::kInternal> violation;

}  // namespace weir::sim
