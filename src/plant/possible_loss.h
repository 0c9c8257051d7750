// The record that a plant may have lost saved writes. It is an audit event, which stays, and a
// register, from which every node raises an alarm until the office has had time to hear it.
#pragma once

#include "plant/log/entry.h"
#include "plant/log/registers.h"

namespace weir {

inline constexpr const char* kPossibleLossRegister = "possible-loss";

// `cause` completes "saved writes may be lost: ".
Note possible_loss_note(const std::string& cause, Duration log_time);
Act possible_loss(const std::string& cause, Duration log_time);
// `kept_ns` is the wall time of the last entry that is left.
Act possible_loss_of_two_disks(int64_t kept_ns, Duration log_time);
// `outage` is the longest that the link is planned for.
std::optional<Alarm> possible_loss_alarm(const Registers& registers, Duration log_time,
                                         Duration outage);

}  // namespace weir
