// Solves the packets of any release. A plant may be upgraded in a catch-up, so the solvers of both
// codes run side by side, and share the shelf.
#pragma once

#include "link/receive/overlay_solver.h"
#include "link/receive/window_solver.h"

namespace weir {

class Solver final : public SpanSolver {
 public:
  // What is unfinished in each code takes at most `bytes_max` of the disk.
  Solver(FileSystem& fs, SpanShelf& shelf, const std::string& folder, uint64_t bytes_max,
         size_t threads = 1)
      : fs_(fs),
        window_(fs, shelf, folder, bytes_max, threads),
        overlay_(fs, shelf, folder, bytes_max) {}
  Solver(const Solver&) = delete;

  Status recover() override;
  bool wants(const PacketLabel& label, SpanFilter needed) override {
    return solver_of(label).wants(label, needed);
  }
  Status add(const PacketLabel& label, std::string_view bytes) override {
    return solver_of(label).add(label, bytes);
  }
  void note_whole(const SpanId& span) override;
  void solve(uint64_t bytes_max) override;
  bool has_work() const override;
  void tidy(SpanFilter needed, Position window_after) override;
  std::vector<SpanId> lacking() const override;
  SolverStats stats() const override;

  Leftovers leftovers() const;

 private:
  SpanSolver& solver_of(const PacketLabel& label);

  FileSystem& fs_;
  WindowSolver window_;
  OverlaySolver overlay_;
  const std::array<SpanSolver*, 2> solvers_ = {&window_, &overlay_};
};

}  // namespace weir
