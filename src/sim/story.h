// A story fixes some of what a world would leave to chance, so that every seed stages the same
// case. A seed alone cannot, since any change to the code gives it another course.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

namespace weir::sim {

enum class Theme : uint8_t {
  mixed,  // every kind of fault, and now and then a second history
  forks,  // always a second history, amid gaps, exports and restores of the office
};

struct Story {
  using Choices = std::set<std::string, std::less<>>;

  std::string name;
  Theme theme = Theme::mixed;
  // By the names that Run::chooses is given. Among them are the fates and the kinds of fault.
  Choices with;
  Choices without;
  // The marks that show the case to be staged. A few seeds together must leave them all.
  std::vector<std::string> shows;
};

std::span<const Story> stories();

}  // namespace weir::sim
