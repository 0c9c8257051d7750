#include "office/control/seat.h"

namespace weir::office {
namespace {

constexpr Duration kAskTimeout = 1s;

}  // namespace

Seat::Seat(NodeName self, uint64_t boot, Calls& calls, const Directory& directory, MakeLog make_log)
    : self_(std::move(self)),
      boot_(boot),
      calls_(calls),
      directory_(directory),
      make_log_(std::move(make_log)) {
  calls_.serve<AskFormerHolder>([this](const NodeName&, const AskFormerHolder& ask, auto respond) {
    if (held_.seat == ask.seat && !held_.words.empty()) return respond(held_);
    respond(unavailable("{} cannot speak for that seat", self_));
  });
}

void Seat::tick(bool directory_is_current) {
  if (!directory_.seat_of(self_)) awaits_override_ = false;
  if (log_ && !log_->seated()) {
    held_.words = log_->testament().value_or("");
    awaits_override_ = false;
    return log_.reset();
  }
  if (const std::optional<NodeName> seat = directory_.seat_of(self_);
      !log_ && seat && directory_is_current) {
    held_ = {*seat, directory_.tenure_of(*seat)};
    log_ = make_log_(*seat);
  }
  if (!log_) return;
  if (awaits_override_) awaits_override_ = !log_->votes() && !log_->override_gate().ok();
  if (!log_->votes()) ask_former_holder();
  log_->tick();
}

void Seat::ask_former_holder() {
  const auto heir = directory_.heirs.find(held_.seat);
  if (heir == directory_.heirs.end() || heir->second.boot != boot_) return;
  calls_.call(heir->second.former, AskFormerHolder{held_.seat}, kAskTimeout,
              [this, tenure = held_.tenure,
               former_tenure = heir->second.former_tenure](const Result<Testament>& testament) {
                if (!testament.ok() || log() == nullptr || held_.tenure != tenure ||
                    testament->tenure != former_tenure) {
                  return;
                }
                log_->inherit(testament->words);
              });
}

}  // namespace weir::office
