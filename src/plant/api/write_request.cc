#include "plant/api/write_request.h"

#include <boost/locale/encoding_utf.hpp>

#include "lines/line_protocol.h"
#include "span/series_key.h"

namespace weir {
namespace {

constexpr uint64_t kRefusalsNamedMax = 10;
constexpr size_t kExcerptBytesMax = 120;

class RequestParser {
 public:
  RequestParser(const WriteOptions& options, const Catalog& catalog, Spellings& spellings)
      : options_(options),
        catalog_(catalog),
        spellings_(spellings),
        finder_(catalog, spellings),
        parsed_{BatchWriter(
            options.db, {options.series_max + options.retired_series, options.name_bytes_max})} {}

  Result<ParsedWrite> parse(std::string_view body) && {
    for (LineReader lines(body, options_.unit_ns, kUntimedNs); lines.next(line_);) {
      Status fits;
      if (line_.fault != nullptr) {
        refuse(line_.fault);
        if (std::string_view(line_.fault) == kEndsBadly)
          parsed_.refused_lines += std::ranges::count(line_.source, '\n');
      } else if (find_as_spelled()) {
        add_rows();
      } else {
        fits = take_unfamiliar_line();
      }
      if (fits.ok()) fits = check_size();
      if (!fits.ok() && options_.names_only) break;
      WEIR_TRY(fits);
    }
    return std::move(parsed_);
  }

 private:
  Status check_size() const {
    const auto refusal = [&](uint64_t limit, std::string_view unit) {
      return too_large(
          "one request may have {} {}, and line {} passes that. Nothing was saved: "
          "send fewer lines at a time",
          limit, unit, line_.number);
    };
    const BatchWriter& batch = parsed_.batch;
    if (options_.cannot_split && batch.name_count() <= kRequestStringsMax) {
      const uint64_t bytes = batch.row_bytes() + batch.text_bytes() + batch.name_bytes();
      return bytes <= kBatchBytesMax ? ok() : refusal(kBatchBytesMax >> 20, "MiB in binary");
    }
    if (batch.row_count() > kRequestSamplesMax) return refusal(kRequestSamplesMax, "samples");
    if (batch.row_bytes() > kRequestRowBytesMax)
      return refusal(kRequestRowBytesMax >> 20, "MiB of samples in binary");
    if (batch.text_bytes() > kRequestTextBytesMax)
      return refusal(kRequestTextBytesMax >> 20, "MiB of distinct strings");
    if (batch.text_count() + batch.name_count() > kRequestStringsMax)
      return refusal(kRequestStringsMax, "new series and distinct strings");
    return ok();
  }

  Status take_unfamiliar_line() {
    Status resolved = resolve();
    if (absl::IsOutOfRange(resolved)) return resolved;
    if (resolved.ok()) {
      add_rows();
    } else {
      refuse(message_of(resolved));
    }
    return ok();
  }

  bool find_as_spelled() {
    refs_.clear();
    for (const Line::Field& field : line_.fields) {
      const SeriesView name{options_.db, line_.key, name_of(field)};
      const SeriesId id = refs_.empty() ? finder_.find(name) : finder_.find_next_field(name);
      if (id == SeriesFinder::kUnknown) return false;
      refs_.push_back(SeriesRef::by_id(id));
    }
    return true;
  }

  // For a line with a new series, or a new spelling of one. A refused line names nothing.
  Status resolve() {
    WEIR_ASSIGN(const std::string key, canonical_key(line_.key));
    WEIR_TRY(check_new_names(key));
    refs_.clear();
    for (const Line::Field& field : line_.fields) {
      const std::string_view name = name_of(field);
      const std::optional<SeriesId> id = catalog_.find({options_.db, key, name});
      refs_.push_back(id ? SeriesRef::by_id(*id) : new_ref(key, name));
      if (id && key != line_.key) spellings_.add({options_.db, line_.key, name}, *id);
    }
    return ok();
  }

  SeriesRef new_ref(std::string_view key, std::string_view field) {
    if (!options_.without_names) return parsed_.batch.name(key, field);
    // A row's size goes by the step between ids, which is small only within a line.
    return SeriesRef::by_id(
        static_cast<SeriesId>(line_.number % 2 * options_.series_max + refs_.size()));
  }

  Status check_new_names(std::string_view key) {
    uint64_t count = parsed_.batch.name_count();
    uint64_t bytes = parsed_.batch.name_bytes();
    for (const Line::Field& field : line_.fields) {
      const SeriesView name{options_.db, key, name_of(field)};
      if (key.size() + name.field.size() > kNameBytesMax) {
        return invalid("key and field longer than {} bytes", kNameBytesMax);
      }
      if (!is_utf8(name.field)) return invalid("field key is not UTF-8");
      if (catalog_.find(name) || parsed_.batch.has_name(key, name.field)) continue;
      ++count;
      bytes += bytes_of(name);
      if (catalog_.size() + count > options_.series_max + options_.retired_series) {
        parsed_.meets_plants_limit = true;
        return invalid("the plant has reached its limit of {} series", options_.series_max);
      }
      if (options_.cannot_split && bytes - parsed_.batch.name_bytes() > kNewNameBytesMax) {
        return invalid("one line's new series may have {} MiB of names", kNewNameBytesMax >> 20);
      }
      if (bytes > kNewNameBytesMax) {
        return too_large("one request's new series may have {} MiB of names",
                         kNewNameBytesMax >> 20);
      }
      const Status room = check_name_room(key, catalog_.name_bytes() + bytes);
      parsed_.meets_plants_limit = parsed_.meets_plants_limit || !room.ok();
      WEIR_TRY(room);
    }
    return ok();
  }

  Status check_name_room(std::string_view key, uint64_t all_bytes) const {
    if (all_bytes > options_.name_bytes_max) {
      return invalid("the plant has no room for more names; see plant.names_mb");
    }
    NameCensus* census = options_.census;
    if (census == nullptr || all_bytes <= NameCensus::open_to_all(options_.name_bytes_max))
      return ok();
    while (!census->count_some()) {
    }
    if (census->largest().measurement != measurement_of(key)) return ok();
    return invalid("this measurement has used up its room for names; see plant.names_mb");
  }

  // Valid until the next call.
  std::string_view name_of(const Line::Field& field) {
    if (!field.name_has_escapes) return field.name;
    unescaped_name_ = unescape_field(field.name);
    return unescaped_name_;
  }

  void add_rows() {
    if (options_.names_only) return;
    if (!is_live(line_.time_ns, options_.now_ns)) {
      if (line_.time_ns == kUntimedNs) {
        // Rounded to the request's precision, two stamps could be equal or out of order.
        parsed_.batch.stamp({.about_ns = options_.now_ns});
      } else {
        parsed_.old_rows += refs_.size();
        parsed_.bulk_rows += refs_.size();
      }
    } else if (line_.time_ns < options_.now_ns - kBulkAge.count()) {
      parsed_.bulk_rows += refs_.size();
    }
    for (size_t i = 0; i < refs_.size(); ++i) {
      const Line::Field& field = line_.fields[i];
      if (field.type != ValueType::string) {
        parsed_.batch.add(refs_[i], line_.time_ns, field.type, field.bits);
      } else if (field.text.find('\\') == std::string_view::npos) {
        parsed_.batch.add_text(refs_[i], line_.time_ns, field.text);
      } else {
        parsed_.batch.add_text(refs_[i], line_.time_ns, unescape_string(field.text));
      }
    }
  }

  void refuse(std::string_view cause) {
    if (++parsed_.refused_lines > kRefusalsNamedMax) return;
    const std::string_view start = line_.source.substr(0, kExcerptBytesMax);
    fmt::format_to(std::back_inserter(parsed_.refusals), "{}unable to parse '{}{}' (line {}): {}",
                   parsed_.refusals.empty() ? "" : "\n",
                   boost::locale::conv::utf_to_utf<char>(start.begin(), start.end()),
                   start.size() < line_.source.size() ? "..." : "", line_.number, cause);
  }

  const WriteOptions& options_;
  const Catalog& catalog_;
  Spellings& spellings_;
  SeriesFinder finder_;
  ParsedWrite parsed_;
  Line line_;
  std::vector<SeriesRef> refs_;  // of `line_`'s fields
  std::string unescaped_name_;
};

}  // namespace

Result<ParsedWrite> parse_write(std::string_view body, const WriteOptions& options,
                                const Catalog& catalog, Spellings& spellings) {
  if (options.db.size() > kDatabaseBytesMax || !is_utf8(options.db)) {
    return invalid("a database's name is UTF-8 of at most {} bytes", kDatabaseBytesMax);
  }
  return RequestParser(options, catalog, spellings).parse(body);
}

}  // namespace weir
