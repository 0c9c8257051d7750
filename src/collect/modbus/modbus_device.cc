#include "collect/modbus/modbus_device.h"

#include <absl/strings/ascii.h>
#include <modbus.h>
#include <unistd.h>

#include <algorithm>

#include "base/wall_clock.h"

namespace weir::modbus {

class ModbusDevice::Connection {
 public:
  static constexpr int kSpareDescriptors = 128;  // for what other threads open meanwhile

  Status open(const LinkOptions& options) {
    // libmodbus waits by select(), which would write past its set.
    const int next_descriptor = ::dup(STDERR_FILENO);
    ::close(next_descriptor);
    if (next_descriptor > FD_SETSIZE - kSpareDescriptors)
      return unavailable("too many files are open");
    const std::string port = std::to_string(options.address.port);
    const auto set_up = [&](modbus_t* context) {
      const auto timeout_us = options.answer_within / 1us;
      return context != nullptr && modbus_set_slave(context, options.unit) == 0 &&
             modbus_set_response_timeout(context, timeout_us / 1'000'000, timeout_us % 1'000'000) ==
                 0;
    };
    tcp_.reset(modbus_new_tcp_pi(options.address.host.c_str(), port.c_str()));
    if (!set_up(tcp_.get()) || modbus_connect(tcp_.get()) != 0) return failure("cannot connect");
    if (!options.has_rtu_frames) return ok();
    // The serial port is never opened: the frames go through the other context's socket.
    rtu_.reset(modbus_new_rtu("unused", 9600, 'N', 8, 1));
    if (!set_up(rtu_.get())) return failure("cannot set up RTU");
    modbus_set_socket(rtu_.get(), modbus_get_socket(tcp_.get()));
    return ok();
  }

  // Gives 0, or the number of the device's exception as libmodbus has it. After any other failure
  // the connection is of no use, since a late answer could pass for the next one.
  Result<int> read(const Read& read, std::vector<uint16_t>& words) {
    modbus_t* context = rtu_ ? rtu_.get() : tcp_.get();
    words.resize(read.count);
    std::vector<uint8_t> bits(read.count);
    const auto read_bits = read.table == Table::coils ? modbus_read_bits : modbus_read_input_bits;
    const auto read_words =
        read.table == Table::input_registers ? modbus_read_input_registers : modbus_read_registers;
    const bool has_bits = read.table == Table::coils || read.table == Table::discrete_inputs;
    if ((has_bits ? read_bits(context, read.first, read.count, bits.data())
                  : read_words(context, read.first, read.count, words.data())) < 0) {
      // The last two come from a gateway, and say that the device behind it is lost.
      if (errno >= EMBXILFUN && errno < EMBXGPATH) return errno;
      return failure("it has not answered");
    }
    if (has_bits) std::ranges::copy(bits, words.begin());
    return 0;
  }

 private:
  static Status failure(std::string_view what) {
    return unavailable("{}: {}", what, modbus_strerror(errno));
  }
  static void close_and_free(modbus_t* context) {
    modbus_close(context);
    modbus_free(context);
  }

  std::unique_ptr<modbus_t, void (*)(modbus_t*)> tcp_{nullptr, close_and_free};
  std::unique_ptr<modbus_t, void (*)(modbus_t*)> rtu_{nullptr, modbus_free};
};

Status ModbusDevice::poll(Connection& connection, std::vector<Read>& reads, std::string& lines) {
  std::vector<uint16_t> words;
  for (size_t index = 0; index < reads.size(); ++index) {
    WEIR_ASSIGN(const int exception, connection.read(reads[index], words));
    if ((exception == EMBXILADD || exception == EMBXILVAL) && reads[index].registers.size() > 1) {
      // One wrong address, or a device's own limit, must not cost the other points their values.
      std::vector<Register> all = std::move(reads[index].registers);
      const auto middle = all.begin() + std::ssize(all) / 2;
      reads.erase(reads.begin() + static_cast<ptrdiff_t>(index--));
      std::ranges::move(merge_reads({all.begin(), middle}), std::back_inserter(reads));
      std::ranges::move(merge_reads({middle, all.end()}), std::back_inserter(reads));
      continue;
    }
    const int64_t now_ns = wall_now_ns();
    const std::string quality =
        exception == 0 ? std::string(kGoodPoint)
                       : "invalid: " + absl::AsciiStrToLower(modbus_strerror(exception));
    for (Register& one : reads[index].registers) {
      const auto own = std::span(words).subspan(one.first - reads[index].first);
      one.point.write(exception == 0 ? std::optional(one.value_in(own)) : std::nullopt, quality,
                      one.point.stamp(now_ns), lines);
    }
  }
  return ok();
}

Status ModbusDevice::poll_until_failure(const std::stop_token& stop, const Outlet& outlet) {
  Connection connection;
  WEIR_TRY(connection.open(options_));
  std::multimap<Duration, Duration> periods_by_due;
  for (const auto& [every, reads] : plan_) periods_by_due.emplace(monotonic_now(), every);
  while (rest(stop, periods_by_due.begin()->first - monotonic_now())) {
    const auto [due_at, every] = *periods_by_due.begin();
    periods_by_due.erase(periods_by_due.begin());
    std::string lines;
    const Status polled = poll(connection, plan_.at(every), lines);
    outlet.spool.offer(outlet.db, lines);
    WEIR_TRY(polled);
    note_receiving();
    // A poll that is overdue is not made up for.
    periods_by_due.emplace(std::max(due_at + every, monotonic_now()), every);
  }
  return ok();
}

void ModbusDevice::run(const std::stop_token& stop, const Outlet& outlet) {
  WEIR_CHECK(!plan_.empty());
  do {
    if (const Status ended = poll_until_failure(stop, outlet); !ended.ok()) note_failure(ended);
    std::string lines;
    for (auto& [every, reads] : plan_) {
      for (Read& read : reads) {
        for (Register& one : read.registers) one.point.end(wall_now_ns(), lines);
      }
    }
    outlet.spool.offer(outlet.db, lines);
  } while (rest(stop, kRetryAfter));
}

}  // namespace weir::modbus
