#include "collect/pmu_link.h"

#include <absl/strings/numbers.h>

#include <regex>

#include "base/log.h"
#include "collect/pmu_socket.h"
#include "net/http.h"

namespace weir {

using namespace c37118;

namespace {

constexpr Duration kAskAgainAfter = 1s;
// While a flag is up, each answer is followed by a new question.
constexpr Duration kAskAfterAnswer = 500ms;
constexpr Duration kLastAnswerWaitMax = 3s;
constexpr Duration kSilenceMax = 5s;
constexpr Duration kTurnMax = 500ms;
constexpr Duration kWarnEvery = 1min;
constexpr Duration kInputWaitMax = 200ms;

}  // namespace

class PmuDevice::Session {
 public:
  Session(PmuDevice& device, PhasorReader& reader, const Outlet& outlet)
      : device_(device), address_(device.address_), reader_(reader), outlet_(outlet) {}

  Status run(const std::stop_token& stop) {
    using Way = PmuAddress::Way;
    const Address place{address_.host, address_.port};
    if (address_.data) {
      WEIR_ASSIGN(data_, PmuSocket::listen(*address_.data, address_.interface));
    }
    WEIR_ASSIGN(main_, address_.way == Way::listen
                           ? PmuSocket::listen(place, address_.interface)
                           : PmuSocket::connect(place, address_.way == Way::tcp));
    heard_at_ = turned_at_ = monotonic_now();
    while (!stop.stop_requested()) WEIR_TRY(take_turn());
    const Duration give_up_at = monotonic_now() + kLastAnswerWaitMax;
    while (asks() && reader_.holds_frames() && monotonic_now() < give_up_at) WEIR_TRY(take_turn());
    return ok();
  }

 private:
  bool asks() const { return address_.way != PmuAddress::Way::listen; }

  Status receive(PmuSocket& socket) {
    Sender sender;
    WEIR_ASSIGN(const std::string_view bytes, socket.receive(sender));
    outlet_.losses.add(Loss::overflowed_datagrams, socket.take_overflows());
    if (socket.is_tcp()) {
      reader_.take(bytes, monotonic_now(), lines_);
    } else if (&socket != data_.get() || sender.host == main_->peer_host()) {
      // Other PMUs may send to the same group, with the same ID and another configuration.
      reader_.take_datagram(bytes, monotonic_now(), lines_, asks() ? Sender() : sender);
    }
    return ok();
  }

  Status take_turn() {
    if (asks()) WEIR_TRY(give_commands());
    const uint64_t signs_before = reader_.signs_of_life + reader_.read_blocks;
    lines_.clear();
    // Data goes first, or a configuration could overtake the frames that came before it.
    if (PmuSocket* ready = PmuSocket::first_with_input({data_.get(), main_.get()}, kInputWaitMax)) {
      WEIR_TRY(receive(*ready));
    }
    if (!lines_.empty()) outlet_.spool.offer(outlet_.db, lines_);
    // While this process stood still, the device was not silent.
    const Duration now = monotonic_now();
    heard_at_ += std::max(now - std::exchange(turned_at_, now) - kTurnMax, Duration{});
    if (reader_.signs_of_life + reader_.read_blocks > signs_before) {
      if (!std::exchange(is_receiving_, true)) device_.note_receiving();
      heard_at_ = now;
    }
    return watch();
  }

  Status give_commands() {
    const bool is_quiet = !is_receiving_ || monotonic_now() - heard_at_ > kAskAgainAfter;
    if (!reader_.needs_configuration() && !is_quiet) return ok();
    const CommandCode code = !reader_.needs_configuration() ? CommandCode::start
                             : address_.has_cfg_3           ? CommandCode::send_configuration_3
                                                            : CommandCode::send_configuration;
    const std::pair question(code, reader_.read_blocks);
    const Duration pause = question == asked_ ? kAskAgainAfter : kAskAfterAnswer;
    if (code == asked_.first && monotonic_now() - asked_at_ < pause) return ok();
    asked_ = question;
    asked_at_ = monotonic_now();
    const std::string frame = encode_frame({.type = FrameType::command,
                                            .stream = reader_.last_stream.value_or(address_.stream),
                                            .second = static_cast<uint32_t>(std::time(nullptr)),
                                            .body = {0, static_cast<char>(code)}});
    return main_->send(frame);
  }

  Status watch() {
    const Duration now = monotonic_now();
    const bool is_silent = now - heard_at_ > kSilenceMax && now - heard_at_ > 2 * reader_.period();
    if (is_silent && asks()) {
      WEIR_TRY(reader_.problem);
      return unavailable("no data has come for {}. Is {} the ID of its stream?",
                         format_duration(kSilenceMax), address_.stream);
    }
    if (is_silent) {
      is_receiving_ = false;
      device_.note_failure(
          unavailable("no usable data is coming. {}", message_of(reader_.problem)));
    } else if (!reader_.problem.ok() && now >= warn_at_) {
      warn_at_ = now + kWarnEvery;
      log::warning("{}: {}", device_.name(), message_of(reader_.problem));
    }
    return ok();
  }

  PmuDevice& device_;
  const PmuAddress& address_;
  PhasorReader& reader_;
  const Outlet& outlet_;
  std::unique_ptr<PmuSocket> main_;
  std::unique_ptr<PmuSocket> data_;
  bool is_receiving_ = false;
  std::string lines_;
  Duration heard_at_{};
  Duration turned_at_{};
  std::pair<CommandCode, uint64_t> asked_;  // and how many blocks had been read by then
  Duration asked_at_{};
  Duration warn_at_{};
};

Result<PmuAddress> PmuAddress::parse(const std::string& url) {
  static const std::regex kForm(
      R"(c37118(\+udp|\+listen)?://(?:\[([^\]]+)\]|([^:/]+)):(\d{1,5})(?:/(\d{1,5})?)?(?:\?(.+))?)");
  std::smatch parts;
  uint32_t port = 0;
  uint32_t stream = 1;
  if (url.size() > 300 || !std::regex_match(url, parts, kForm) ||
      !absl::SimpleAtoi(parts.str(4), &port) ||
      (parts[5].matched && !absl::SimpleAtoi(parts.str(5), &stream)) ||
      std::max(port, stream) > UINT16_MAX) {
    return invalid(
        "'{:.300}' is not c37118://HOST:PORT/ID[?cfg=3], or the same with c37118+udp or "
        "c37118+listen",
        url);
  }
  const Way way = !parts[1].matched ? Way::tcp : parts[1] == "+udp" ? Way::udp : Way::listen;
  PmuAddress address{url, way, parts.str(2) + parts.str(3), static_cast<uint16_t>(port),
                     static_cast<uint16_t>(stream)};
  for (const auto& [name, value] : parse_form(parts.str(6))) {
    if (name == "cfg" && value == "3") {
      address.has_cfg_3 = true;
    } else if (name == "data" && way == Way::tcp) {
      WEIR_ASSIGN(address.data, parse_address(value));
    } else if (name == "interface") {
      address.interface = value;
    } else {
      return invalid("'{}' may end with cfg=3, interface=NAME and, by TCP, data=HOST:PORT", url);
    }
  }
  return address;
}

void PmuDevice::run(const std::stop_token& stop, const Outlet& outlet) {
  PhasorReader reader(pmus_,
                      address_.has_cfg_3 ? FrameType::configuration_3 : FrameType::configuration);
  do {
    const Status ended = Session(*this, reader, outlet).run(stop);
    if (ended.ok()) return;
    reader.interrupt();
    note_failure(ended);
  } while (rest(stop, kRetryAfter));
}

}  // namespace weir
