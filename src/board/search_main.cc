// The searches of test_model.h that are too large for every change. They take about four minutes.
//
//     weir_board_search
//
// It exits with 1 if any finds a fault.
#include "board/test_model.h"

int main() {
  using weir::board::model::Bounds;
  const std::vector<std::pair<std::string, Bounds>> searches = {
      {"rival founders with an old disk",
       {.boards = {2, 1}, .restarts = 1, .restarting = 1, .founds = true}},
      {"two old disks in turn", {.boards = {2, 1}, .restarts = 2, .restarting = 2}},
      {"rival clerks of four keepers with an old disk",
       {.keepers = 4, .restarts = 1, .restarting = 1}},
      {"reads beside rival clerks and an old disk",
       {.restarts = 1, .restarting = 1, .reads = true}},
      {"a rival clerk while one of three keepers is replaced",
       {.boards = {3, 1}, .wishes = {"123"}, .restarts = 1, .restarting = 1}},
      {"a rival clerk while one of four keepers is replaced",
       {.keepers = 4, .boards = {3, 1}, .wishes = {"1234"}}},
      {"a swap among six keepers", {.keepers = 6, .boards = {3, 0}, .wishes = {"123456"}}},
  };
  int status = 0;
  for (const auto& [name, bounds] : searches) {
    const weir::board::model::Office office(bounds);
    std::string fault = office.fault();
    if (fault.empty() && office.most_settled() < bounds.boards[0] + bounds.boards[1])
      fault = "some board never settles";
    fmt::print("{}: {} states, {}\n", name, office.states(), fault.empty() ? "no fault" : fault);
    if (!fault.empty()) status = 1;
  }
  return status;
}
