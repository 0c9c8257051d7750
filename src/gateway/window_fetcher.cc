#include "gateway/window_fetcher.h"

namespace weir::gateway {
namespace {

constexpr size_t kFetchesMax = 4;
constexpr Duration kRetryAfter = 3s;
// The office has merged that seal by itself, into other bytes than the plant's.
constexpr Duration kNotFoundStandsFor = 1min;

}  // namespace

void WindowFetcher::fetch(const std::list<Courier>& couriers) {
  const Duration now = environment_.runtime.now();
  std::erase_if(tried_, [&](const auto& tried) { return tried.second <= now; });
  for (const SpanId& span : solver_.stats().lacking) {
    if (under_way_ >= kFetchesMax) return;
    const auto has_it = std::ranges::find_if(couriers, [&](const Courier& courier) {
      return courier.is_open() && courier.stock()->window.covers(span.range);
    });
    if (has_it == couriers.end() || tried_.contains(span)) continue;
    if (state_ != Folder::ready) return prepare_folder();
    fetch(span, has_it->office().door, couriers);
  }
}

void WindowFetcher::prepare_folder() {
  if (std::exchange(state_, Folder::preparing) == Folder::preparing) return;
  environment_.runtime.offload(
      "cache-" + source_,
      [&fs = environment_.fs, folder = folder_]() -> Status {
        WEIR_TRY(fs.remove(folder));
        return fs.make_folder(folder);
      },
      [this](const Status& made) { state_ = made.ok() ? Folder::ready : Folder::unready; });
}

void WindowFetcher::fetch(const SpanId& span, Door& door, const std::list<Courier>& couriers) {
  ++under_way_;
  tried_[span] = Duration::max();
  const auto done = [this, span, &couriers](const Status& outcome) {
    --under_way_;
    tried_[span] =
        environment_.runtime.now() + (absl::IsNotFound(outcome) ? kNotFoundStandsFor : kRetryAfter);
    if (outcome.ok()) fetch(couriers);
  };
  const std::string path = folder_ + "/" + file_name_of(span);
  door.fetch(source_, span, path, [this, span, path, done](const Status& fetched) {
    fetched.ok() ? solver_.adopt(span, path, done) : done(fetched);
  });
}

}  // namespace weir::gateway
