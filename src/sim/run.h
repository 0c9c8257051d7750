#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/hash.h"
#include "base/log.h"
#include "fake/scheduler.h"
#include "link/format/manifest.h"
#include "sim/story.h"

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
  // `story` must outlive it.
  Run(uint64_t seed, const Story& story);

  // A part of this world with a chance of its own. Two branches of one seed that are given the same
  // calls at the same times stay alike in every byte, which is how a running plant is copied.
  Run& branch(uint64_t seed);
  // From now on this branch has nothing in common with its twin.
  void diverge();

  // The whole world runs, whichever branch is asked.
  void run_for(Duration length);

  // As `chance`, unless the story has a say in it.
  bool chooses(std::string_view what, double share);

  // Counts from 1.
  uint64_t next_id() { return ++ids_; }
  void mark(const std::string& name) { ++trunk_.outcome_.marks[name]; }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    const std::string text = fmt::format(format, std::forward<Args>(args)...);
    trunk_.outcome_.digest = checksum(text, outcome().digest + now().count());
    log::info("[{:.4f}] {}", to_seconds(now()), text);
  }

  void require(const Status& kept);

  bool failed() const { return !outcome().violation.empty(); }
  const Outcome& outcome() const { return trunk_.outcome_; }
  // Of each shard that any plant has sent plain.
  std::map<std::pair<SpanId, ByteRange>, Digest>& shard_hashes() { return trunk_.shard_hashes_; }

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

  const Story& story;
  const Theme theme = story.theme;
  const Scale scale;
  const bool heavy_writes;  // so that a turn is too short to bring each byte plain
  const bool two_diodes;    // for each plant

 private:
  Run(uint64_t seed, Run& trunk);

  void keep_pace();
  void catch_up() { Scheduler::run_for(trunk_.now() - now()); }

  Run& trunk_;
  std::vector<std::unique_ptr<Run>> branches_;
  Outcome outcome_;
  std::map<std::pair<SpanId, ByteRange>, Digest> shard_hashes_;
  uint64_t ids_ = 0;
};

// A broken promise. The message begins with its number in docs/reference/guarantees.md, where it
// has one.
inline constexpr ErrorMaker<absl::StatusCode::kInternal> violation;

}  // namespace weir::sim
