#include "demo/devices.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <modbus.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cmath>

#include "base/wall_clock.h"
#include "net/listener.h"
#include "site/site.h"

namespace weir {
namespace {

constexpr const char* kPoints =
    "device,address,name,tags,kind,unit,every\n"
    "rtu,1,breaker,bay=7,state,,\n"
    "rtu,2,current,bay=7,measurement,A,\n"
    "meter,holding:0,power,bay=7,uint16,kW,1s\n";

int64_t second_now() { return wall_now_ns() / Duration(1s).count(); }
bool is_closed(int64_t second) { return second % 30 >= 5; }
float amperes(int64_t second) {
  return is_closed(second) ? 400 + 20 * std::sin(static_cast<float>(second % 63) / 10) : 0;
}

bool has_input(int descriptor) {
  pollfd one{descriptor, POLLIN, 0};
  return ::poll(&one, 1, 50) > 0;
}

template <class T>
std::string bytes_of(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

class Rtu {
 public:
  explicit Rtu(int connection) : connection_(connection) {}

  // False once the connection has ended.
  bool receive() {
    std::string frame(2, 0);
    if (::recv(connection_, frame.data(), 2, MSG_WAITALL) != 2) return false;
    frame.resize(static_cast<uint8_t>(frame[1]));
    if (frame.size() < 4 ||
        ::recv(connection_, frame.data(), frame.size(), MSG_WAITALL) != std::ssize(frame)) {
      return false;
    }
    const auto control = static_cast<uint8_t>(frame[0]);
    if (control == kStart || control == kTest) {
      is_started_ = true;
      send({static_cast<char>(control == kStart ? kStarted : kTested), 0, 0, 0});
    } else if (control % 2 == 0) {
      ++received_;
      if (frame.size() > 4 && frame[4] == kInterrogation) answer_interrogation();
    }
    return true;
  }

  void tick() {
    const int64_t second = second_now();
    const int64_t before = std::exchange(second_, second);
    if (!is_started_ || second == before) return;
    if (is_closed(second) != is_closed(before)) {
      send_unit(kTimedPoint, kSpontaneous, 1, state() + time_tag(second));
    }
    send_unit(kFloat, kSpontaneous, 2, bytes_of(amperes(second)) + '\0');
  }

 private:
  enum Control : uint8_t { kStart = 0x07, kStarted = 0x0b, kTest = 0x43, kTested = 0x83 };
  enum Type : uint8_t { kPoint = 1, kFloat = 13, kTimedPoint = 30, kInterrogation = 100 };
  enum Cause : uint8_t { kSpontaneous = 3, kConfirmed = 7, kEnded = 10, kInterrogated = 20 };

  static std::string time_tag(int64_t second) {
    const absl::CivilSecond at = absl::CivilSecond(1970) + second;
    std::string tag = bytes_of(static_cast<uint16_t>(at.second() * 1000));
    for (const int64_t part : std::initializer_list<int64_t>{at.minute(), at.hour(), at.day(),
                                                             at.month(), at.year() % 100}) {
      tag += static_cast<char>(part);
    }
    return tag;
  }
  std::string state() const { return {is_closed(second_) ? '\1' : '\0'}; }

  void answer_interrogation() {
    const std::string whole_station(1, kInterrogated);
    send_unit(kInterrogation, kConfirmed, 0, whole_station);
    send_unit(kPoint, kInterrogated, 1, state());
    send_unit(kFloat, kInterrogated, 2, bytes_of(amperes(second_)) + '\0');
    send_unit(kInterrogation, kEnded, 0, whole_station);
  }

  // Of one object, in station 1.
  void send_unit(Type type, Cause cause, char address, const std::string& value) {
    const std::string head{
        static_cast<char>(type), 1, static_cast<char>(cause), 0, 1, 0, address, 0, 0};
    send(bytes_of(static_cast<uint16_t>(2 * sent_++)) +
         bytes_of(static_cast<uint16_t>(2 * received_)) + head + value);
  }

  void send(const std::string& body) const {
    const std::string frame = std::string{0x68, static_cast<char>(body.size())} + body;
    ::send(connection_, frame.data(), frame.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  int connection_;
  bool is_started_ = false;
  int64_t second_ = second_now();
  uint16_t sent_ = 0;
  uint16_t received_ = 0;
};

void serve_rtu(int connection, const std::stop_token& stop) {
  for (Rtu rtu(connection); !stop.stop_requested(); rtu.tick()) {
    if (has_input(connection) && !rtu.receive()) return;
  }
}

void serve_meter(int connection, const std::stop_token& stop) {
  const std::unique_ptr<modbus_t, decltype(&modbus_free)> meter(modbus_new_tcp(nullptr, 0),
                                                                modbus_free);
  modbus_set_socket(meter.get(), connection);
  uint16_t kilowatts = 0;
  modbus_mapping_t registers{.nb_registers = 1, .tab_registers = &kilowatts};
  while (!stop.stop_requested()) {
    if (!has_input(connection)) continue;
    std::array<uint8_t, MODBUS_TCP_MAX_ADU_LENGTH> request{};
    const int size = modbus_receive(meter.get(), request.data());
    kilowatts = static_cast<uint16_t>(19 * amperes(second_now()));
    if (size < 0 || modbus_reply(meter.get(), request.data(), size, &registers) < 0) return;
  }
}

}  // namespace

Result<uint16_t> DemoDevices::listen(Serve serve) {
  WEIR_ASSIGN(const int listener, listen_on("127.0.0.1:0"));
  threads_.emplace_back([listener, serve](const std::stop_token& stop) {
    const absl::Cleanup close = [listener] { ::close(listener); };
    while (!stop.stop_requested()) {
      const int connection =
          has_input(listener) ? ::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC) : -1;
      if (connection < 0) continue;
      const timeval patience{.tv_sec = 1};
      ::setsockopt(connection, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
      serve(connection, stop);
      ::close(connection);
    }
  });
  return local_port(listener);
}

Result<std::vector<std::string>> DemoDevices::start(const std::string& folder,
                                                    const DemoSubstation& plant,
                                                    const std::string& token) {
  WEIR_ASSIGN(const uint16_t rtu_port, listen(serve_rtu));
  WEIR_ASSIGN(const uint16_t meter_port, listen(serve_meter));
  std::vector<std::string> urls;
  urls.reserve(plant.nodes.size());
  for (const DemoNode& node : plant.nodes) urls.push_back(node.http);
  const SiteFolder files(folder);
  WEIR_TRY(files.write("write.token", token));
  WEIR_TRY(files.write("points.csv", kPoints));
  WEIR_TRY(
      files.write("collect.toml", fmt::format(R"([collect]
name = "bay7"
db = "bay7"
urls = ["{}"]
token_file = "write.token"
points = "points.csv"
spool = "spool"

[devices.rtu]
address = "iec104://127.0.0.1:{}/1"
zone = "UTC"

[devices.meter]
address = "modbus://127.0.0.1:{}/1"
)",
                                              fmt::join(urls, R"(", ")"), rtu_port, meter_port)));
  return std::vector<std::string>{plant.nodes.front().command.front(), "collect", "--config",
                                  folder + "/collect.toml"};
}

}  // namespace weir
