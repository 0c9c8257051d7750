#include "sql/server/small_cursor.h"

namespace weir {
namespace {

class SmallCursor final : public Cursor {
 public:
  SmallCursor(SmallAnswer answer, Allowance& allowance, const WorkerPool& pool)
      : answer_(std::move(answer)), pool_(pool), charge_(allowance) {}

  Status open(const std::function<void()>& hang_up) {
    size_t weight = 0;
    for (const std::string& bytes : answer_.batches) {
      WEIR_TRY(decode_batch(bytes, columns(), batches_.emplace_back()));
      weight += batches_.back().weight();
    }
    if (weight * kBytesPerWeight > Allowance::kOwnBytes)
      loan_.emplace(charge_.common(), monotonic_now() + pool_.time_limit(), hang_up);
    return charge_.resize(weight * kBytesPerWeight);
  }

  Result<const Batch*> next() override {
    WEIR_TRY(pool_.check_time(began_at_));
    return given_ < batches_.size() ? &batches_[given_++] : nullptr;
  }

  bool has_failed() const override { return !pool_.check_time(began_at_).ok(); }
  const std::vector<ColumnInfo>& columns() const override { return *answer_.columns; }
  const std::map<std::string, SourceSeen>& sources() const override {
    return answer_.outcome.sources;
  }
  const std::vector<std::string>& notices() const override { return answer_.outcome.notices; }

 private:
  const SmallAnswer answer_;
  const WorkerPool& pool_;
  const WorkerProcess::Clock::time_point began_at_ = WorkerProcess::Clock::now();
  std::optional<Loan> loan_;  // outlives the charge
  Charge charge_;
  std::vector<Batch> batches_;
  size_t given_ = 0;
};

}  // namespace

std::unique_ptr<Cursor> open_small_cursor(SmallAnswer answer, Allowance& allowance,
                                          const WorkerPool& pool,
                                          const std::function<void()>& hang_up) {
  auto cursor = std::make_unique<SmallCursor>(std::move(answer), allowance, pool);
  return cursor->open(hang_up).ok() ? std::move(cursor) : nullptr;
}

}  // namespace weir
