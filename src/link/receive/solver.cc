#include "link/receive/solver.h"

namespace weir {

SpanSolver& Solver::solver_of(const PacketLabel& label) {
  if (label.slice) return window_;
  return overlay_;
}

Status Solver::recover() {
  for (SpanSolver* solver : solvers_) WEIR_TRY(solver->recover());
  return ok();
}

void Solver::note_whole(const SpanId& span) {
  for (SpanSolver* solver : solvers_) solver->note_whole(span);
}

void Solver::solve(uint64_t bytes_max) {
  for (SpanSolver* solver : solvers_) solver->solve(bytes_max);
}

bool Solver::has_work() const { return std::ranges::any_of(solvers_, &SpanSolver::has_work); }

void Solver::tidy(SpanFilter needed, Position window_after) {
  for (SpanSolver* solver : solvers_) solver->tidy(needed, window_after);
}

std::vector<SpanId> Solver::lacking() const {
  std::vector<SpanId> spans;
  for (const SpanSolver* solver : solvers_)
    std::ranges::copy(solver->lacking(), std::back_inserter(spans));
  return spans;
}

Leftovers Solver::leftovers() const {
  Leftovers leftovers(fs_);
  window_.add_to(leftovers);
  overlay_.add_to(leftovers);
  return leftovers;
}

SolverStats Solver::stats() const {
  SolverStats sum;
  for (const SpanSolver* solver : solvers_) {
    const SolverStats one = solver->stats();
    for (const auto count :
         {&SolverStats::partial_spans, &SolverStats::partial_bytes, &SolverStats::unsolved_bytes,
          &SolverStats::rebuilt_shards, &SolverStats::solved_late, &SolverStats::dropped_shards,
          &SolverStats::dropped_bytes, &SolverStats::failed_spans, &SolverStats::gained_bytes}) {
      sum.*count += one.*count;
    }
    sum.unsolved_after = nearer(sum.unsolved_after, one.unsolved_after);
    sum.cancels_after = nearer(sum.cancels_after, one.cancels_after);
    if (one.missing_bytes) sum.missing_bytes = sum.missing_bytes.value_or(0) + *one.missing_bytes;
  }
  return sum;
}

}  // namespace weir
