#include "link/send/encore_feed.h"

namespace weir {
namespace {

constexpr size_t kEncoresMax = 8;
constexpr double kFirstShare = 1.0 / 4;  // of the resend's rate
constexpr double kLinkShareMin = 1.0 / 64;
// So that a small range spreads over many files.
constexpr Duration kPassMin = 4s;

}  // namespace

void EncoreFeed::add(Range range, double bytes_per_s) {
  encores_ = encores();
  pass_.reset();
  std::erase_if(encores_, [&](const Encore& other) {
    if (!other.range.overlaps(range)) return false;
    range = {std::min(range.after, other.range.after), std::max(range.last, other.range.last)};
    return true;
  });
  encores_.insert(
      encores_.begin(),
      {range, range.after, static_cast<uint64_t>(std::min(kFirstShare * bytes_per_s, 1e15))});
  encores_.resize(std::min(encores_.size(), kEncoresMax));
}

// An office that is slower than the live data could never catch up.
double EncoreFeed::least_bytes_per_s() const {
  return std::max(kLinkShareMin * plan_.budget.link_bytes_per_s(), live_bytes_per_s_);
}

double EncoreFeed::tend(double live_bytes_per_s) {
  live_bytes_per_s_ = live_bytes_per_s;
  // A block must not keep files on the disk that the store has dropped.
  if (pass_ && pass_->holds_any_before(store_.floor().position)) pass_->go_on_after(pass_->sent());
  if (pass_ && pass_->finished()) {
    pass_.reset();
    Encore next = encores_.front();
    encores_.erase(encores_.begin());
    next.sent = next.range.after;
    next.bytes_per_s /= 2;
    if (next.bytes_per_s + 1 >= least_bytes_per_s()) encores_.push_back(next);
  }
  if (encores_.empty()) return wanted_bytes_per_s_ = 0;
  if (pass_) return wanted_bytes_per_s_;
  const Encore& first = encores_.front();
  pass_.emplace(store_, plan_, Range{first.sent, first.range.last}, Pass::Slices::small);
  return wanted_bytes_per_s_ =
             std::clamp<double>(first.bytes_per_s, 1, pass_->bytes() / to_seconds(kPassMin));
}

void EncoreFeed::set_rate(double bytes_per_s, Duration elapsed) {
  if (!pass_) return;
  pass_->set_rate(bytes_per_s);
  const bool starves = bytes_per_s < std::min(wanted_bytes_per_s_, least_bytes_per_s()) / 2;
  starved_for_ = starves ? starved_for_ + elapsed : 0s;
  if (starved_for_ < plan_.budget.outage) return;
  starved_for_ = {};
  pass_.reset();
  encores_.clear();
}

void EncoreFeed::earn(Duration elapsed) {
  if (pass_) pass_->earn(elapsed);
}

std::vector<EncoreFeed::Encore> EncoreFeed::encores() const {
  std::vector<Encore> encores = encores_;
  if (pass_) encores.front().sent = pass_->sent();
  return encores;
}

}  // namespace weir
