#include "link/plan/loss_model.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace weir {
namespace {

// The correlation of neighbouring files' fates: the second eigenvalue of the two-state chain.
double correlation(const LossModel& model) {
  return std::max(0.0, 1 - 1 / (model.burst * (1 - model.loss)));
}

}  // namespace

double LossModel::stripe_failure(uint32_t shards, uint32_t parity, double spacing) const {
  const double memory = std::pow(correlation(*this), spacing);
  const double lost_after_lost = loss + (1 - loss) * memory;
  const double lost_after_kept = loss * (1 - memory);
  // The chance of each count of losses so far, by the fate of the latest shard.
  std::vector<double> kept(parity + 1);
  std::vector<double> lost(parity + 2);
  kept[0] = 1 - loss;
  lost[1] = loss;
  for (uint32_t shard = 1; shard < shards; ++shard) {
    for (uint32_t count = parity + 1; count-- > 0;) {
      const double loses = kept[count] * lost_after_kept + lost[count] * lost_after_lost;
      kept[count] += lost[count] - loses;
      lost[count + 1] = count == parity ? lost[count + 1] + loses : loses;
    }
  }
  return lost.back();
}

double LossModel::long_run(double files) const {
  return loss * std::pow(loss + (1 - loss) * correlation(*this), files);
}

// Chernoff's, for runs that begin at random and have exponential lengths.
double LossModel::loses_more_than(double lost, double files) const {
  if (lost < loss * files) return 1;
  if (loss == 0) return 0;
  const double expected = (files - lost) * loss / (1 - loss);
  const double stays_lost = loss + (1 - loss) * correlation(*this);
  return std::pow(stays_lost, std::pow(std::sqrt(lost) - std::sqrt(expected), 2));
}

double LossModel::forgetting_files() const {
  // A run outlasts 3.2 times its mean in 3 to 4% of cases.
  return burst > 1 ? 3.2 * burst : 1;
}

}  // namespace weir
