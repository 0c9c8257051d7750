// For tests: a fold that counts the samples that it gets as rows, and as summaries.
#pragma once

#include "store/read/series_fold.h"

namespace weir::test_store {

struct Counter final : SeriesFold {
  void begin(SeriesId /*series*/) override {}
  Status add(const Rows& /*rows*/, size_t begin, size_t end) override {
    raw += end - begin;
    return ok();
  }
  bool can_take(const Summary& /*summary*/, bool /*is_in_rhythm*/) const override { return true; }
  Status take(const Summary& summary) override {
    summed += summary.count;
    return ok();
  }
  Status end() override { return ok(); }

  uint64_t raw = 0;
  uint64_t summed = 0;
};

}  // namespace weir::test_store
