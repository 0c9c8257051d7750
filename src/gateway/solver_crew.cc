#include "gateway/solver_crew.h"

namespace weir::gateway {

SolverCrew::SolverCrew(size_t helpers) {
  while (idle_.size() < helpers) {
    const Lane lane(fmt::format("solve-help-{}", idle_.size()), Priority::bulk);
    idle_.push_back(std::make_unique<Hand>(Hand{lane}));
  }
}

std::unique_ptr<SolverCrew::Hand> SolverCrew::borrow() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return nullptr;
  std::unique_ptr<Hand> hand = std::move(idle_.back());
  idle_.pop_back();
  unused_ = std::min(unused_, idle_.size());
  return hand;
}

void SolverCrew::give_back(std::unique_ptr<Hand> hand) {
  const std::lock_guard lock(mutex_);
  idle_.push_back(std::move(hand));
}

void SolverCrew::tidy() {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < unused_; ++index) idle_[index]->memory = {};
  unused_ = idle_.size();
}

}  // namespace weir::gateway
