// COMTRADE of 2013 (IEEE C37.111) with ASCII data, in its single-file form.
#include <absl/time/time.h>

#include <cmath>
#include <ranges>

#include "sql/output/formats.h"

namespace weir {
namespace {

constexpr size_t kSamplesMax = 1'000'000;
constexpr size_t kChannelsMax = 1000;
constexpr size_t kCellsMax = 20'000'000;
constexpr size_t kNumberCharactersMax = 13;
// From here on, those characters leave little room for decimals, and then none for all digits.
constexpr double kOffsetMin = 1e9;
constexpr double kWholeMax = 1e12;
constexpr double kExactIntegerMax = 9'007'199'254'740'991;
constexpr int64_t kMicrosMax = 9'999'999'999'999;  // 115 days
constexpr size_t kNameBytesMax = 128;
constexpr std::string_view kCfgStart = "--- file type: CFG ---\r\n";
constexpr std::string_view kDatStart =
    "--- file type: INF ---\r\n--- file type: HDR ---\r\n--- file type: DAT ASCII ---\r\n";

// The format has no quoting.
std::string as_field(std::string text, size_t bytes_max = kNameBytesMax) {
  for (char& byte : text) {
    if (byte == ',' || static_cast<unsigned char>(byte) < ' ') byte = ' ';
  }
  size_t size = std::min(text.size(), bytes_max);
  while ((text[size] & 0xC0) == 0x80) --size;
  return text.substr(0, size);
}

std::string as_number(double value) {
  std::string text = fmt::format("{}", value);
  for (int digits = 12; text.size() > kNumberCharactersMax; --digits)
    text = fmt::format("{:.{}g}", value, digits);
  return text == "99999" ? "99999.0" : text;  // by the edition of 1999, 99999 stands for no value
}

struct Channel {
  std::string unit;
  bool is_status = true;
  std::vector<std::pair<int64_t, double>> samples;  // with times in microseconds
  size_t next = 0;
  double offset = 0;  // which a reader adds to each value
};

class ComtradeFormat final : public ResultFormat {
 public:
  void begin(const std::vector<ColumnInfo>& columns, std::string&) override {
    columns_ = columns;
    if (find("key", SqlType::text) && find("field", SqlType::text) &&
        find("time", SqlType::timestamptz) && find("value", SqlType::float64))
      return;
    problem_ = invalid("COMTRADE needs the columns key, field, time and value, as in samples");
  }

  void add(const Batch& batch, std::string&) override {
    const auto column = [&](const char* name, SqlType type = SqlType::text) {
      const std::optional<size_t> index = find(name, type);
      return index ? &batch.columns[*index] : nullptr;
    };
    const std::array names{column("source"), column("db"), column("key"), column("field")};
    const Column* units = column("unit");
    const Column* types = column("type");
    const Column* times = column("time", SqlType::timestamptz);
    const Column* values = column("value", SqlType::float64);
    for (size_t row = 0; row < batch.rows && problem_.ok(); ++row) {
      const auto text = [&](const Column* from) {
        return std::string(from != nullptr && !from->is_null(row) ? from->text(row) : "");
      };
      if (times->is_null(row)) continue;
      const auto [entry, is_new] =
          channels_.try_emplace({text(names[0]), text(names[1]), text(names[2]), text(names[3])});
      for (const std::string& part : entry->first) name_bytes_ += is_new ? part.size() : 0;
      Channel& channel = entry->second;
      channel.unit = as_field(text(units));
      channel.is_status = channel.is_status && text(types) == "boolean" && !values->is_null(row);
      channel.samples.emplace_back(times->at<int64_t>(row),
                                   values->is_null(row) ? NAN : values->at<double>(row));
      if (std::abs(channel.samples.back().second) > kExactIntegerMax &&
          (text(types) == "integer" || text(types) == "unsigned")) {
        problem_ = too_many_digits(text(names[2]), text(names[3]));
      }
      times_.push_back(channel.samples.back().first);
      if (times_.size() > kSamplesMax || channels_.size() > kChannelsMax) problem_ = too_much();
    }
  }

  void end(const QueryOutcome&, std::string& out) override {
    if (problem_.ok()) problem_ = put_in_order();
    if (!problem_.ok()) return;
    append_configuration(out += kCfgStart);
    append_data(out += kDatStart);
  }

  Status problem() const override { return problem_; }
  size_t held_bytes() const override {
    return name_bytes_ + times_.capacity() * 3 * sizeof(int64_t);
  }

 private:
  using Name = std::array<std::string, 4>;  // source, db, key and field

  static Status too_much() {
    return too_large("a COMTRADE record may have {} samples, {} channels, {} cells and 115 days",
                     kSamplesMax, kChannelsMax, kCellsMax);
  }

  static Status too_many_digits(const std::string& key, const std::string& field) {
    return refused("'{} {}' has values with more digits than COMTRADE can hold", key, field);
  }

  // False if a value would lose a digit before its point.
  static bool choose_offset(Channel& channel) {
    auto values = channel.samples | std::views::values |
                  std::views::filter([](double value) { return std::isfinite(value); });
    if (values.empty()) return true;
    const auto [least, greatest] = std::ranges::minmax(values);
    if (least >= kOffsetMin && greatest <= 2 * least) channel.offset = std::floor(least);
    if (greatest <= -kOffsetMin && least >= 2 * greatest) channel.offset = std::ceil(greatest);
    return std::ranges::all_of(values, [&](double value) {
      value -= channel.offset;
      return std::abs(value) < kWholeMax || as_number(value) == fmt::to_string(value);
    });
  }

  // A key that is too long loses its end, so the channel's number then tells it from others.
  static std::string channel_name(const Name& name, size_t number) {
    const std::string whole = fmt::format("{} {}", name[2], name[3]);
    if (whole.size() <= kNameBytesMax) return as_field(whole);
    const std::string end = fmt::format("~{} {}", number, as_field(name[3], kNameBytesMax / 2));
    return as_field(name[2], kNameBytesMax - end.size()) + end;
  }

  std::optional<size_t> find(const char* name, SqlType type) const {
    const auto found = std::ranges::find(columns_, ColumnInfo{name, type});
    return found == columns_.end() ? std::nullopt : std::optional<size_t>(found - columns_.begin());
  }

  Status put_in_order() {
    if (times_.empty()) return refused("there are no samples to make a COMTRADE record of");
    std::ranges::sort(times_);
    times_.erase(std::ranges::unique(times_).begin(), times_.end());
    if (__int128{times_.back()} - times_.front() > kMicrosMax ||
        times_.size() * channels_.size() > kCellsMax)
      return too_much();
    for (auto& [name, channel] : channels_) {
      auto& samples = channel.samples;
      const auto time_of = &std::pair<int64_t, double>::first;
      std::ranges::sort(samples, {}, time_of);
      samples.erase(std::ranges::unique(samples).begin(), samples.end());
      // A status channel cannot say that its state is unknown.
      channel.is_status = channel.is_status && samples.front().first == times_.front();
      if (!choose_offset(channel)) return too_many_digits(name[2], name[3]);
      if (std::ranges::adjacent_find(samples, {}, time_of) == samples.end()) continue;
      return refused(
          "'{} {}' has two values in one microsecond. If they are of different series, select "
          "source and db too",
          name[2], name[3]);
    }
    return ok();
  }

  void append_configuration(std::string& out) const {
    const size_t states =
        std::ranges::count_if(channels_, [](const auto& one) { return one.second.is_status; });
    const std::string& station = channels_.begin()->first[0];
    out += fmt::format("{},Weir,2013\r\n{},{}A,{}D\r\n",
                       station == channels_.rbegin()->first[0] ? as_field(station) : "",
                       channels_.size(), channels_.size() - states, states);
    std::string status_lines;
    for (size_t analog = 0, status = 0; const auto& [name, channel] : channels_) {
      const auto& [source, db, key, field] = name;
      const std::string names = channel_name(name, analog + status + 1) + ",," +
                                as_field(db.empty() ? source : fmt::format("{} {}", source, db));
      if (channel.is_status) {
        status_lines += fmt::format("{},{},0\r\n", ++status, names);
        continue;
      }
      double least = 0;
      double greatest = 0;
      for (const auto& [time, value] : channel.samples) {
        if (!std::isfinite(value)) continue;
        std::tie(least, greatest) = std::minmax({least, greatest, value - channel.offset});
      }
      out += fmt::format("{},{},{},1,{},0,{},{},1,1,P\r\n", ++analog, names,
                         channel.unit.empty() ? "NONE" : channel.unit, channel.offset,
                         as_number(least), as_number(greatest));
    }
    const std::string start = absl::FormatTime(
        "%d/%m/%Y,%H:%M:%E6S\r\n", absl::FromUnixMicros(times_.front()), absl::UTCTimeZone());
    // No line frequency and no fixed rate. The trigger is the start, and times are UTC.
    out += fmt::format("{}\r\n0\r\n0,{}\r\n{}{}ASCII\r\n1\r\n0,0\r\n0,3\r\n", status_lines,
                       times_.size(), start, start);
  }

  void append_data(std::string& out) {
    std::string states;
    for (size_t number = 0; const int64_t time : times_) {
      out += fmt::format("{},{}", ++number, time - times_.front());
      for (auto& [name, channel] : channels_) {
        const bool is_sampled =
            channel.next < channel.samples.size() && channel.samples[channel.next].first == time;
        if (is_sampled) ++channel.next;
        std::string& line = (channel.is_status ? states : out) += ',';
        if (!is_sampled && !channel.is_status) continue;
        const double value = channel.samples[channel.next - 1].second;
        if (std::isfinite(value)) line += as_number(value - channel.offset);
      }
      (out += std::exchange(states, "")) += "\r\n";
    }
  }

  std::vector<ColumnInfo> columns_;
  std::map<Name, Channel> channels_;
  std::vector<int64_t> times_;
  size_t name_bytes_ = 0;
  Status problem_;
};

}  // namespace

std::unique_ptr<ResultFormat> comtrade_format() { return std::make_unique<ComtradeFormat>(); }

std::pair<std::string_view, std::string_view> split_comtrade(std::string_view record) {
  record.remove_prefix(kCfgStart.size());
  const size_t end = record.rfind(kDatStart);
  return {record.substr(0, end), record.substr(end + kDatStart.size())};
}

}  // namespace weir
