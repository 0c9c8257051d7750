#include "collect/service/collector_options.h"

#include <regex>

#include "collect/iec104/iec104_device.h"
#include "collect/modbus/modbus_device.h"
#include "collect/pmu_link.h"
#include "collect/service/line_intake.h"
#include "node/tokens.h"

namespace weir {
namespace {

using Texts = std::vector<std::string>;

const Setting<std::string> kName{"collect.name", "", "This collector's name at the office."};
const Setting<Texts> kUrls{"collect.urls", "", "The plant's nodes."};
const Setting<std::string> kToken{"collect.token_file", "", "A write token of the plant."};
const Setting<std::string> kAuthority{"collect.authority", "", "The plant's authority, in PEM."};
const Setting<std::string> kDb{"collect.db", "", "The database for the devices' samples."};
const Setting<std::string> kSpool{"collect.spool", "/var/lib/weir/spool",
                                  "The folder in which lines wait for the plant."};
const Setting<ByteSize> kSpoolMax{"collect.spool_max", "40GB",
                                  "The most text that waits there. It is stored compressed."};
const Setting<std::string> kPoints{"collect.points", "", "The point list, as CSV."};
const Setting<std::string> kEncoding{"collect.points_encoding", "UTF-8", "The point list's."};
const Setting<std::string> kListen{"collect.listen", "",
                                   "HOST:PORT for line protocol, the status and metrics."};
const Setting<std::string> kListenToken{"collect.listen_token_file", "",
                                        "The token that its clients must give."};
const Setting<std::string> kCertificate{"collect.certificate", "",
                                        "For collect.listen, unless that is on loopback."};
const Setting<std::string> kKey{"collect.key_file", "", "That certificate's key."};

const Setting<Texts> kAddress{"devices.*.address", "",
                              "iec104://, iec104+tls://, modbus://, modbus+rtu:// or c37118://. "
                              "IEC 104 may have several, which are redundant."};
const Setting<Duration> kTimeout{"devices.*.timeout", "0",
                                 "For an answer. 0 means 15 s for IEC 104, and 1 s for Modbus."};
const Setting<std::string> kZone{"devices.*.zone", "", "IEC 104: the zone of its time tags."};
const Setting<bool> kSummerBit{"devices.*.sets_summer_bit", "true",
                               "IEC 104: false if it keeps summer time, and does not say so."};
const Setting<Duration> kTestAfter{"devices.*.test_after", "20s",
                                   "IEC 104: the silence after which a connection is tested."};
const Setting<Duration> kInterrogate{"devices.*.interrogate_every", "15m",
                                     "IEC 104: how often to ask for all values."};
const Setting<Duration> kCounters{"devices.*.counters_every", "1m",
                                  "IEC 104: how often to read counters, if any is listed."};
const Setting<std::string> kDeviceAuthority{"devices.*.authority", "", "TLS: whom to trust."};
const Setting<std::string> kOwnCertificate{"devices.*.certificate", "", "TLS: what to show it."};
const Setting<std::string> kOwnKey{"devices.*.key_file", "", "TLS: that certificate's key."};
const Setting<Duration> kEvery{"devices.*.every", "1s",
                               "Modbus: how often to poll a point that does not say."};
const Setting<std::string> kOrder{"devices.*.order", "",
                                  "Modbus: ABCD, CDAB, BADC or DCBA, for points that do not say."};

struct Place {
  std::string scheme;
  Address address;
  uint32_t unit = 0;  // the common address, in IEC 104
};

Result<Place> parse_place(const std::string& url) {
  static const std::regex kForm(
      R"((iec104(?:\+tls)?|modbus(?:\+rtu)?)://(?:\[([^\]]+)\]|([^:/]+))(?::(\d{1,5}))?/(\d{1,5}))");
  static const std::map<std::string, uint32_t> kPorts{
      {"iec104", 2404}, {"iec104+tls", 19998}, {"modbus", 502}, {"modbus+rtu", 502}};
  std::smatch parts;
  if (url.size() > 300 || !std::regex_match(url, parts, kForm)) {
    return invalid(
        "'{:.300}' is not iec104://HOST[:PORT]/STATION, modbus://HOST[:PORT]/UNIT, or a PMU's",
        url);
  }
  const uint32_t port = parts[4].matched ? std::stoul(parts[4]) : kPorts.at(parts[1]);
  const uint32_t unit = std::stoul(parts[5]);
  const bool is_unit =
      (unit <= 247 && (unit > 0 || parts[1] == "modbus")) || (unit == 255 && parts[1] == "modbus");
  if (port > UINT16_MAX || (url.starts_with("modbus") ? !is_unit : unit >= UINT16_MAX)) {
    return invalid("'{}' has a port or a last number that cannot be", url);
  }
  return Place{parts[1], {parts.str(2) + parts.str(3), static_cast<uint16_t>(port)}, unit};
}

class OptionsReader {
 public:
  OptionsReader(const Settings& settings, c37118::PmuRegister& pmus)
      : settings_(settings), pmus_(pmus) {}

  Result<CollectorOptions> read() && {
    WEIR_TRY(read_plant());
    WEIR_TRY(read_port());
    WEIR_TRY(read_points());
    for (const std::string& name : settings_.names("devices")) {
      WEIR_ASSIGN(options_.devices.emplace_back(), read_device(name));
      rows_.erase(name);
    }
    if (!rows_.empty()) {
      const PointRow& row = rows_.begin()->second.front();
      return at_row(row, invalid("device: the config has no [devices.{:.60}]", row.device));
    }
    if (options_.devices.empty() && !options_.listen) {
      return invalid("there is nothing to collect: set devices.NAME.address or collect.listen");
    }
    options_.catalog_draft = draft_.text();
    return std::move(options_);
  }

 private:
  template <class T>
  Status at_key(const Setting<T>& setting, const Status& status, const std::string& name = {}) {
    std::string key = setting.key();
    if (const size_t star = key.find('*'); star != key.npos) key.replace(star, 1, name);
    return at(settings_.where(key), status);
  }
  Status at_row(const PointRow& row, const Status& status) const {
    return at(fmt::format("{}: line {}", settings_.path(kPoints), row.line), status);
  }
  Result<std::string> secret(const Setting<std::string>& file) {
    if (settings_.get(file).empty()) return at_key(file, invalid("is needed"));
    Result<std::string> text = read_secret(settings_.path(file));
    WEIR_TRY(at_key(file, text.status()));
    return text;
  }

  Status read_plant() {
    options_.name = settings_.get(kName);
    if (options_.name.empty()) return at_key(kName, invalid("is needed"));
    WEIR_TRY(at_key(kName, point_key(options_.name, "none", "").status()));
    for (const std::string& url : settings_.get(kUrls)) {
      if (!url.starts_with("https://") && !url.starts_with("http://")) {
        return at_key(kUrls, invalid("{} must begin with https:// or http://", url));
      }
      options_.urls.push_back(url.substr(0, url.find_last_not_of('/') + 1));
    }
    if (options_.urls.empty()) return at_key(kUrls, invalid("is needed"));
    WEIR_ASSIGN(options_.credentials.token, secret(kToken));
    options_.credentials.tls.authority = settings_.path(kAuthority);
    WEIR_TRY(at_key(kAuthority, check_authority(settings_.path(kAuthority))));
    options_.db = settings_.get(kDb);
    WEIR_TRY(at_key(kDb, check_db(options_.db)));
    options_.spool_folder = settings_.path(kSpool);
    options_.spool_bytes_max = settings_.get(kSpoolMax).bytes;
    if (options_.spool_folder.empty()) return at_key(kSpool, invalid("is needed"));
    return options_.spool_bytes_max < (1 << 20) ? at_key(kSpoolMax, invalid("is under 1 MiB"))
                                                : ok();
  }

  Status read_port() {
    if (settings_.get(kListen).empty()) return ok();
    const Result<Address> address = parse_address(settings_.get(kListen));
    WEIR_TRY(at_key(kListen, address.status()));
    WEIR_ASSIGN(options_.listen_token, secret(kListenToken));
    options_.listen = {.address = settings_.get(kListen), .connections_max = 128};
    if (settings_.get(kCertificate).empty()) {
      return address->loopback() ? ok() : at_key(kListen, invalid("needs collect.certificate"));
    }
    const auto tls = make_tls_context({settings_.path(kCertificate), settings_.path(kKey)}, false);
    options_.listen->tls = tls.value_or(nullptr);
    return at_key(kCertificate, tls.status());
  }

  Status read_points() {
    const std::string path = settings_.path(kPoints);
    if (path.empty()) return ok();
    const Result<std::string> bytes = read_file(posix_file_system(), path);
    WEIR_TRY(at_key(kPoints, bytes.status()));
    Result<std::vector<PointRow>> rows = read_point_list(*bytes, settings_.get(kEncoding));
    WEIR_TRY(at(path, rows.status()));
    options_.point_count = rows->size();
    for (PointRow& row : *rows) rows_[row.device].push_back(std::move(row));
    return ok();
  }

  Result<std::unique_ptr<Device>> read_device(const std::string& name) {
    const auto mistake = [&](const Status& status) { return at_key(kAddress, status, name); };
    WEIR_TRY(mistake(point_key(name, name, "").status()));
    const Texts urls = settings_.get(kAddress, name);
    if (urls.empty()) return mistake(invalid("is needed"));
    if (urls.size() > 1 && !urls[0].starts_with("iec104")) {
      return mistake(invalid("only IEC 104 takes several"));
    }
    if (urls[0].starts_with("c37118")) {
      const Result<PmuAddress> address = PmuAddress::parse(urls[0]);
      WEIR_TRY(mistake(address.status()));
      if (!rows_[name].empty())
        return at_row(rows_[name][0], invalid("a PMU names its own points"));
      return std::make_unique<PmuDevice>(name, *address, pmus_);
    }
    std::vector<Place> places;
    for (const std::string& url : urls) {
      Result<Place> place = parse_place(url);
      WEIR_TRY(mistake(place.status()));
      places.push_back(*std::move(place));
      if (places.back().scheme != places[0].scheme || places.back().unit != places[0].unit) {
        return mistake(invalid("all must have the same scheme and station"));
      }
    }
    return urls[0].starts_with("modbus") ? read_modbus(name, places[0]) : read_iec104(name, places);
  }

  Result<Duration> period(const Setting<Duration>& setting, const std::string& name) {
    const Duration length = settings_.get(setting, name);
    if (length >= 10ms) return length;
    return at_key(setting, invalid("the least is 10ms"), name);
  }
  Duration timeout(const std::string& name, Duration fallback) const {
    const Duration stated = settings_.get(kTimeout, name);
    return stated > 0s ? stated : fallback;
  }

  Result<std::unique_ptr<Device>> read_iec104(const std::string& name,
                                              const std::vector<Place>& places) {
    iec104::Clock clock{.sets_summer_bit = settings_.get(kSummerBit, name)};
    if (const std::string zone = settings_.get(kZone, name);
        zone.empty() || !absl::LoadTimeZone(zone, &clock.zone)) {
      return at_key(kZone, invalid("must be that of its clock, such as UTC or Europe/Oslo"), name);
    }
    iec104::LinkOptions link;
    link.timers.answer_within = timeout(name, link.timers.answer_within);
    WEIR_ASSIGN(link.timers.test_after, period(kTestAfter, name));
    WEIR_ASSIGN(link.interrogate_every, period(kInterrogate, name));
    WEIR_ASSIGN(link.counters_every, period(kCounters, name));
    for (const Place& place : places) link.addresses.push_back(place.address);
    if (places[0].scheme == "iec104+tls") {
      const auto tls =
          client_tls_context({settings_.path(kOwnCertificate, name), settings_.path(kOwnKey, name),
                              settings_.path(kDeviceAuthority, name)});
      WEIR_TRY(at_key(kAddress, tls.status(), name));
      link.tls = *tls;
    }
    iec104::Outstation outstation(name, places[0].unit, clock);
    for (const PointRow& row : rows_[name]) {
      WEIR_TRY(at_row(row, outstation.add_point(row)));
      // So a value outlasts one late answer, and not a collector that has died.
      draft_.add(row, 2 * (row.kind == "counter" ? link.counters_every : link.interrogate_every));
    }
    return std::make_unique<iec104::Iec104Device>(name, std::move(link), std::move(outstation));
  }

  Result<std::unique_ptr<Device>> read_modbus(const std::string& name, const Place& place) {
    WEIR_ASSIGN(const Duration usual, period(kEvery, name));
    std::map<Duration, std::vector<modbus::Register>> groups;
    for (const PointRow& row : rows_[name]) {
      const auto one = modbus::Register::from(row, settings_.get(kOrder, name));
      WEIR_TRY(at_row(row, one.status()));
      groups[row.every.value_or(usual)].push_back(*one);
      draft_.add(row, 3 * row.every.value_or(usual));
    }
    if (groups.empty())
      return at_key(kAddress, invalid("collect.points lists no point of it"), name);
    modbus::PollPlan plan;
    for (auto& [every, registers] : groups) plan[every] = merge_reads(std::move(registers));
    modbus::LinkOptions link{place.address, static_cast<uint8_t>(place.unit),
                             place.scheme == "modbus+rtu", timeout(name, 1s)};
    return std::make_unique<modbus::ModbusDevice>(name, std::move(link), std::move(plan));
  }

  const Settings& settings_;
  c37118::PmuRegister& pmus_;
  CollectorOptions options_;
  std::map<std::string, std::vector<PointRow>> rows_;  // by device
  CatalogDraft draft_;
};

}  // namespace

Result<CollectorOptions> read_collector_options(const Settings& settings,
                                                c37118::PmuRegister& pmus) {
  return OptionsReader(settings, pmus).read();
}

}  // namespace weir
