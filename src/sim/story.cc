#include "sim/story.h"

namespace weir::sim {
namespace {

// After the storm, the link goes dead, and then returns for one catch-up time at most.
Story in_one_turn(Story story) {
  story.with.insert({"within budget", "one turn"});
  story.without.insert({"cramped office", "spoilt files", "bit rot", "several plants"});
  return story;
}

}  // namespace

std::span<const Story> stories() {
  static const std::vector<Story> kStories{
      in_one_turn({.name = "slow_office",
                   .with = {"slow office", "whole turn"},
                   .without = {"gateways"},
                   .shows = {"office too slow for a turn", "packets handed over"}}),
      in_one_turn({.name = "restart_in_a_turn",
                   .with = {"restart in a turn", "heavy writes"},
                   .without = {"wide link", "split office", "cut off for a turn", "gateways"},
                   .shows = {"start with unsolved packets", "start with a partial span"}}),
      in_one_turn({.name = "mixes",
                   .with = {"heavy writes", "whole turn", "lossy turn"},
                   .without = {"wide link"},
                   .shows = {"span heard only in mixes"}}),
      in_one_turn({.name = "cut_off_for_a_turn",
                   .with = {"cut off for a turn", "heavy writes"},
                   .without = {"wide link", "gateways"},
                   .shows = {"span heard only in mixes"}}),
      in_one_turn({.name = "full_cache",
                   .with = {"full cache in a turn", "heavy writes"},
                   .without = {"split office", "cut off for a turn", "gateways"},
                   .shows = {"full cache within a turn", "packets handed over"}}),
      in_one_turn({.name = "gateway_in_a_turn",
                   .with = {"gateways", "catch-up"},
                   .shows = {"span forged by a gateway", "gateway emptied"}}),
      {.name = "cold_store",
       .with = {"cold store", "shorter retention"},
       .without = {"several plants"},
       .shows = {"crash at a cold search", "crash at a cold upload", "crash at a cold reading back",
                 "cold read refused", "cold deletion"}},
      {.name = "cold_rollups",
       .with = {"rollups", "cold store", "shorter retention", "bit rot"},
       .without = {"several plants"},
       .shows = {"office read from rollups", "cold deletion"}},
      {.name = "rollups_at_a_fork",
       .theme = Theme::forks,
       .with = {"rollups"},
       .shows = {"office read from rollups", "office read after a fork"}},
      {.name = "third_copy",
       .with = {"within budget", "catch-up", "long outage"},
       .without = {"several plants"},
       .shows = {"third copy waits"}},
      {.name = "election_in_a_stall",
       .with = {"within budget", "election in a stall"},
       .without = {"several plants"},
       .shows = {"election in a stall"}},
      {.name = "clock_step_in_a_catch_up",
       .with = {"within budget", "catch-up", "clock step"},
       .without = {"several plants", "long outage"},
       .shows = {"storm during a catch-up", "clock step"}},
      {.name = "rot_beside_a_laggard",
       .with = {"bit rot", "long death", "partition"},
       .without = {"several plants", "moves", "wipe", "restore"},
       .shows = {"bit rot", "damage refused"}},
      {.name = "old_disk_beside_a_death",
       .with = {"six nodes", "left to the board"},
       .without = {"moves", "several plants", "bit rot", "gateways"},
       .shows = {"office of six", "left to the board"}},
      {.name = "full_office_at_a_fork",
       .theme = Theme::forks,
       .with = {"cramped office", "small budget", "gap", "full disk", "spoilt files"},
       .shows = {"cramped office", "new-lineage", "accepted old-gap"}},
      {.name = "ruling_over_gaps",
       .theme = Theme::forks,
       .with = {"small budget", "gap", "little memory", "bit rot"},
       .shows = {"accepted old-gap", "bit rot"}},
      {.name = "dead_plant",
       .theme = Theme::forks,
       .with = {"lost for good", "small budget", "gap", "six nodes"},
       .without = {"resumed"},
       .shows = {"drained node erased", "gap of a dead plant given up",
                 "received ticks compared with shown ones"}},
      {.name = "rebuilt_twice",
       .theme = Theme::forks,
       .with = {"rebuilt twice"},
       .without = {"resumed"},
       .shows = {"accepted third-history"}},
      {.name = "late_ruling",
       .theme = Theme::forks,
       .with = {"side by side", "late ruling"},
       .without = {"clock step", "gap"},
       .shows = {"writes before a late ruling", "office read with a conflict"}},
      {.name = "resumed_plant",
       .theme = Theme::forks,
       .with = {"resumed", "kill", "partition"},
       .without = {"clock step", "stopped clocks"},
       .shows = {"plant resumed with its memory", "office read, forked"}},
  };
  return kStories;
}

}  // namespace weir::sim
