// Every sequence of up to five interims, with one disk put back to any earlier moment.
#include <gtest/gtest.h>

#include "plant/interim/interim.h"

namespace weir {
namespace {

using Disks = std::map<NodeName, std::set<InterimId>>;

struct Story {
  std::vector<Interim> interims;  // in their true order
  std::vector<Disks> moments{Disks{{"a", {}}, {"b", {}}, {"c", {}}}};
  int restores_left = 0;
};

void begin_interim(Story& story, const NodeName& first, const NodeName& second) {
  Disks disks = story.moments.back();
  Interim next{100 - story.interims.size(), first, second, disks[first]};
  next.follows.insert(disks[second].begin(), disks[second].end());
  for (const NodeName& node : {first, second}) disks[node].insert(next.id);
  story.interims.push_back(next);
  story.moments.push_back(disks);
}

bool is_moved_in_order(const Story& story) {
  for (std::vector<Interim> waiting = story.interims; !waiting.empty();) {
    const InterimId due = waiting.front().id;
    for (const std::vector<Interim>& listed : {waiting, {waiting.rbegin(), waiting.rend()}}) {
      if (earliest_of(listed, story.moments.back())->id != due) return false;
    }
    waiting.erase(waiting.begin());
  }
  return true;
}

struct Tally {
  int stories = 0;
  int disordered = 0;
};

void explore(const Story& story, Tally& tally) {
  ++tally.stories;
  tally.disordered += is_moved_in_order(story) ? 0 : 1;
  for (const auto& [first, second] : {std::pair("a", "b"), {"a", "c"}, {"b", "c"}}) {
    if (story.interims.size() == 5) break;
    Story next = story;
    begin_interim(next, first, second);
    explore(next, tally);
  }
  for (const char* node : {"a", "b", "c"}) {
    for (size_t then = 0; then + 1 < story.moments.size() && story.restores_left > 0; ++then) {
      Story next = story;
      next.moments.push_back(story.moments.back());
      next.moments.back()[node] = story.moments[then].at(node);
      --next.restores_left;
      explore(next, tally);
    }
  }
}

TEST(InterimOrder, IsFoundAgainAfterAnyOneRestore) {
  Tally tally;
  explore({.restores_left = 1}, tally);
  EXPECT_GT(tally.stories, 10'000);
  EXPECT_EQ(tally.disordered, 0) << "of " << tally.stories;
}

}  // namespace
}  // namespace weir
