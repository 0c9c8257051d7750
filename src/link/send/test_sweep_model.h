// What the repeats of a steady window give a receiver, by the algebra alone. The order is the real
// Sweep's, and no packet has any bytes. Times are in turns: 1 is the whole window at link rate.
#pragma once

#include <random>

#include "link/format/galois.h"
#include "link/send/sweep.h"

namespace weir::test_link {

struct SweepTrial {
  double lost = 1;  // the youngest share of the window
  double loss = 0.002;
  double mix_share = kMixShareMin;
  double down_at = 0;  // a second outage
  double down_for = 0;
};

struct SweepOutcome {
  double time = 0;
  // After each file, the share of the lost bytes that lie in spans that are whole.
  std::vector<double> whole;

  double solved_at(double share) const {
    return time * (std::ranges::lower_bound(whole, share) - whole.begin()) / whole.size();
  }
  // When an office that stores at this multiple of the link's rate has all of a full window.
  double stored_at(double rate) const { return time + unstored(rate) / rate; }
  // What it has yet to store when the last needed packet comes.
  double unstored(double rate) const {
    double stored = 0;
    for (size_t file = 0; file + 1 < whole.size(); ++file) {
      stored = std::min(whole[file], stored + rate * time / whole.size());
    }
    return 1 - stored;
  }
};

// The proportions of 8 hours on a gigabit: 144 layers, 480 spans, and 1,152 files in a turn.
class SweepModel {
 public:
  static constexpr uint64_t kLayers = 144;
  static constexpr uint64_t kColumns = 16;
  static constexpr uint64_t kShards = kLayers * kColumns;
  static constexpr uint64_t kShardsInASpan = 5;
  static constexpr uint64_t kPacketsInAFile = 2;
  static constexpr double kBurst = 5;

  // The seed says where the window lies in the stream, and where in its turn the sender is.
  SweepModel(uint64_t seed, const SweepTrial& trial)
      : trial_(trial),
        random_(seed),
        first_(random_() % (64 * kColumns)),
        shape_{{first_, first_ + kShards}, kColumns, kColumns, trial.mix_share},
        first_lost_(shape_.bytes.to - static_cast<uint64_t>(trial.lost * kShards)),
        known_(shape_.bytes.to) {
    std::fill_n(known_.begin(), first_lost_, true);
    for (uint64_t skipped = kShards + random_() % (5 * kShards); skipped > 0; --skipped) next();
  }

  SweepOutcome run() {
    SweepOutcome outcome;
    const uint64_t lost = shape_.bytes.to - first_lost_;
    for (bool losing = false; rank_ < lost; outcome.time += 1.0 * kPacketsInAFile / kShards) {
      const double chance = losing ? 1 - 1 / kBurst : trial_.loss / kBurst / (1 - trial_.loss);
      losing = static_cast<double>(random_() >> 11) * 0x1p-53 < chance;
      const double since_down = outcome.time - trial_.down_at;
      const bool is_down = since_down >= 0 && since_down < trial_.down_for;
      for (uint64_t packet = 0; packet < kPacketsInAFile; ++packet) {
        const Shards shards = next();
        if (!losing && !is_down) take(shards);
      }
      outcome.whole.push_back(1.0 * whole_shards_ / lost);
    }
    return outcome;
  }

 private:
  using Shards = std::vector<uint64_t>;  // of one column. A shard is one byte here
  struct Column {
    std::map<size_t, std::string> rows;  // by their first layer
    std::vector<Shards> thin;
  };

  Shards next() {
    Shards shards;
    mix_due_ += trial_.mix_share;
    if (mix_due_ >= 1) {
      mix_due_ -= 1;
      for (uint64_t at = first_ + mixes_++ % kColumns; at < shape_.bytes.to; at += kColumns) {
        shards.push_back(at);
      }
      return shards;
    }
    const uint64_t own = shards.emplace_back(sweep_.next(shape_).from);
    const StreamColumn column{kColumns, own % kColumns, 1};
    for (const uint64_t layer : sweep_.riders_in(column)) {
      shards.push_back(column.shard(layer).from);
    }
    sweep_.sent_until(own + 1);
    return shards;
  }

  void take(const Shards& shards) {
    Column& column = columns_[shards.front() % kColumns];
    std::string row(kLayers, '\0');
    for (const uint64_t shard : shards) {
      if (shard >= first_lost_) row[(shard - first_) / kColumns] = 1 + random_() % 255;
    }
    for (const auto& [pivot, other] : column.rows) add(row, other, row[pivot]);
    const size_t pivot = row.find_first_not_of('\0');
    if (pivot == std::string::npos) return;
    add(column.rows.try_emplace(pivot, kLayers, '\0').first->second, row, inverse_of(row[pivot]));
    ++rank_;
    if (shards.size() <= kThinLayersMax) column.thin.push_back(shards);
    while (std::erase_if(column.thin, [this](const Shards& thin) { return peel(thin); }) > 0) {
    }
  }

  static void add(std::string& sum, const std::string& row, uint8_t factor) {
    if (factor == 0) return;
    add_products(std::array{row.data()}, std::array{factor}, std::array{sum.data()}, kLayers);
  }

  // Whether the packet has no more to give.
  bool peel(Shards thin) {
    std::erase_if(thin, [this](uint64_t shard) { return known_[shard]; });
    if (thin.size() != 1) return thin.empty();
    known_[thin.front()] = true;
    const uint64_t from = thin.front() - (thin.front() - first_lost_) % kShardsInASpan;
    const uint64_t to = std::min(from + kShardsInASpan, shape_.bytes.to);
    if (std::find(known_.begin() + from, known_.begin() + to, false) == known_.begin() + to) {
      whole_shards_ += to - from;
    }
    return true;
  }

  SweepTrial trial_;
  std::mt19937_64 random_;
  uint64_t first_;
  SweepShape shape_;
  uint64_t first_lost_;
  std::vector<bool> known_;
  Sweep sweep_{{}};
  double mix_due_ = 0;
  uint64_t mixes_ = 0;
  std::array<Column, kColumns> columns_;
  uint64_t rank_ = 0;
  uint64_t whole_shards_ = 0;
};

}  // namespace weir::test_link
