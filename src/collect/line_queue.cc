#include "collect/line_queue.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "base/log.h"
#include "base/wall_clock.h"

namespace weir {
namespace {

constexpr size_t kTextBytes = size_t{16} << 10;
// So many are far within each of a plant's limits on a request.
constexpr double kTextsInRequestMax = 32;
constexpr Duration kRound = 1s;
constexpr Duration kFreshAgeMax = 30min;  // half of what a plant takes for a back-fill
constexpr Duration kWaitingAgeMax = 50min;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRequestAim = 3s;
constexpr Duration kShunTime = 30s;

std::string_view take_line(std::string_view& lines) {
  const std::string_view line = lines.substr(0, lines.find('\n') + 1);
  lines.remove_prefix(line.size());
  return line;
}

Duration age_of(std::string_view line, Duration now) {
  int64_t time_ns = 0;
  std::from_chars(line.begin() + line.rfind(' ') + 1, line.end(), time_ns);
  return now - Duration(time_ns);
}

bool is_nearly_a_back_fill(std::string_view lines) {
  const Duration now(wall_now_ns());
  while (!lines.empty()) {
    if (age_of(take_line(lines), now) > kWaitingAgeMax) return true;
  }
  return false;
}

// A request must cross the slowest line within its time. But a slow answer may as well come from a
// slow disk, which smaller requests would only starve. So they grow while they have time to spare.
double growth_after(Duration took, bool was_saved, bool was_last) {
  if (!was_saved) return took > kRequestAim ? 0.25 : 1;
  return std::min(std::chrono::duration<double>(kRequestAim) / took, was_last ? 1.0 : 2.0);
}

// A plant that has refused only some of the lines ends its answer with their count.
uint64_t count_refused(const Status& refusal, std::string_view lines) {
  const std::vector<std::string> parts = absl::StrSplit(refusal.message(), " dropped=");
  uint64_t count = 0;
  return absl::SimpleAtoi(parts.back(), &count) ? count : std::ranges::count(lines, '\n');
}

}  // namespace

void LineQueue::add(std::string_view lines) {
  const std::scoped_lock lock(mutex_);
  append(lines);
}

void LineQueue::append(std::string_view lines) {
  const Duration now(wall_now_ns());
  while (!lines.empty()) {
    const std::string_view line = take_line(lines);
    Texts& texts = std::chrono::abs(age_of(line, now)) < kFreshAgeMax ? fresh_ : old_;
    if (texts.empty() || texts.back().size() + line.size() > kTextBytes) texts.emplace_back();
    texts.back() += line;
    bytes_ += line.size();
    drop_excess();
  }
}

void LineQueue::drop_excess() {
  while (bytes_ > bytes_max_) {
    Texts& oldest = old_.empty() ? fresh_ : old_;
    bytes_ -= oldest.front().size();
    losses_.add(Loss::unbuffered_lines, std::ranges::count(oldest.front(), '\n'));
    oldest.pop_front();
  }
}

void LineQueue::put_back(Texts unsaved, Texts& texts) {
  const bool has_aged = &texts == &fresh_ && std::ranges::any_of(unsaved, is_nearly_a_back_fill);
  const std::scoped_lock lock(mutex_);
  for (; !unsaved.empty(); unsaved.pop_back()) {
    bytes_ += unsaved.back().size();
    texts.push_front(std::move(unsaved.back()));
  }
  drop_excess();
  if (!has_aged) return;
  // All are sorted anew, so that the lines of one time stay together.
  for (Texts waiting = std::exchange(fresh_, {}); !waiting.empty(); waiting.pop_front()) {
    bytes_ -= waiting.front().size();
    append(waiting.front());
  }
}

size_t LineQueue::waiting_bytes() {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

Result<bool> LineQueue::send_first_of(Texts& texts) {
  Texts taken;
  std::string body;
  std::unique_lock lock(mutex_);
  for (; taken.size() < static_cast<size_t>(texts_in_request_) && !texts.empty();
       texts.pop_front()) {
    body += taken.emplace_back(std::move(texts.front()));
  }
  bytes_ -= body.size();
  const bool is_last = texts.empty();
  lock.unlock();
  if (body.empty()) return true;

  Node& node = nodes_[0];
  const Duration began_at = monotonic_now();
  Status saved =
      client_
          .fetch(
              {.method = "POST", .url = node.url + path_, .body = body, .timeout = kRequestTimeout})
          .status();
  const Duration now = monotonic_now();
  texts_in_request_ =
      std::clamp(texts_in_request_ * growth_after(now - began_at, saved.ok(), is_last), 1.0,
                 kTextsInRequestMax);
  if (absl::IsInvalidArgument(saved) || absl::IsOutOfRange(saved)) {
    log::error("the plant has refused lines for good: {}", message_of(saved));
    losses_.add(Loss::refused_lines, count_refused(saved, body));
  } else if (!saved.ok()) {
    put_back(std::move(taken), texts);
    // A node that takes live lines is sound, though it holds back old ones.
    if (&texts == &fresh_ || now > node.sound_until) {
      node.shunned_until = now + kShunTime;
      std::ranges::rotate(nodes_, nodes_.begin() + 1);
    }
    return saved;
  }
  node.sound_until = now + kRound;
  return is_last;
}

Result<bool> LineQueue::send_until(Duration end) {
  bool saved_all = true;
  for (Texts* texts : {&fresh_, &old_}) {
    WEIR_ASSIGN(bool is_last, send_first_of(*texts));
    while (!is_last && monotonic_now() <= end) {
      WEIR_ASSIGN(is_last, send_first_of(*texts));
    }
    saved_all &= is_last;
  }
  return saved_all;
}

Result<bool> LineQueue::send() {
  const Duration end = monotonic_now() + kRound;
  const size_t waited_bytes = waiting_bytes();
  const std::string asked = nodes_[0].url;
  Result<bool> saved_all = send_until(end);
  // Lines come faster than this node takes them. Another may be quicker.
  if (const Duration now = monotonic_now();
      nodes_[0].url == asked && now > end && waiting_bytes() >= waited_bytes) {
    const auto next = std::ranges::find_if(nodes_.begin() + 1, nodes_.end(), [&](const Node& node) {
      return node.shunned_until <= now;
    });
    std::ranges::rotate(nodes_, next);
  }
  return saved_all;
}

}  // namespace weir
