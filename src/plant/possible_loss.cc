#include "plant/possible_loss.h"

#include "base/tagged.h"
#include "query/time_doubt.h"

namespace weir {
namespace {

constexpr Duration kAlarmFor = 24h;

struct PossibleLoss {
  std::string cause;
  Duration log_time{};
};

}  // namespace

Note possible_loss_note(const std::string& cause, Duration log_time) {
  return {kPossibleLossRegister, tagged::encode(PossibleLoss{cause, log_time})};
}

Act possible_loss(const std::string& cause, Duration log_time) {
  return {.actor = "weir",
          .action = "possible-loss",
          .detail = cause,
          .note = possible_loss_note(cause, log_time)};
}

Act possible_loss_of_two_disks(int64_t kept_ns, Duration log_time) {
  return possible_loss(
      "two nodes came back with empty or old disks, and the rest have nothing after " +
          format_second(kept_ns),
      log_time);
}

std::optional<Alarm> possible_loss_alarm(const Registers& registers, Duration log_time,
                                         Duration outage) {
  const auto noted = registers.values.find(kPossibleLossRegister);
  if (noted == registers.values.end()) return std::nullopt;
  const Result<PossibleLoss> loss = tagged::decode<PossibleLoss>(noted->second.bytes);
  if (!loss.ok() || log_time >= loss->log_time + outage + kAlarmFor) return std::nullopt;
  return Alarm{"writes_may_be_lost", fmt::format("saved writes may be lost: {}", loss->cause),
               "Have the collectors send that time again, before you bill it."};
}

}  // namespace weir
