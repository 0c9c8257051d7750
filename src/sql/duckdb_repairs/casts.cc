#include "sql/duckdb_repairs/casts.h"

#include <absl/strings/ascii.h>

#include <charconv>
#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>

#include "sql/duckdb_repairs/arithmetic.h"
#include "sql/duckdb_repairs/rounding.h"
#include "sql/postgresql/postgresql.h"
#include "sql/tables/filters.h"
#include "sql/tables/length_text.h"
#include "sql/tables/literals.h"
#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;
using Id = LogicalTypeId;

struct Mended final : BoundCastData {
  Mended(BoundCastInfo own, bool postgresql)
      : original(std::move(own)), as_postgresql(postgresql) {}

  unique_ptr<BoundCastData> Copy() const override {
    return make_uniq<Mended>(original.Copy(), as_postgresql);
  }

  BoundCastInfo original;  // none of those that are mended has a local state
  bool as_postgresql;
};

bool cast_as_before(Vector& source, Vector& result, idx_t count, CastParameters& parameters) {
  const BoundCastInfo& original = parameters.cast_data->Cast<Mended>().original;
  CastParameters own = parameters;
  own.cast_data = original.cast_data.get();
  return original.function(source, result, count, own);
}

// Lets `cast` work on flat vectors.
template <bool (*kCast)(Vector&, Vector&, idx_t, CastParameters&)>
bool flattened(Vector& source, Vector& result, idx_t count, CastParameters& parameters) {
  const bool is_constant = source.GetVectorType() == VectorType::CONSTANT_VECTOR;
  if (is_constant) count = 1;
  Vector flat(source.GetType(), count);
  VectorOperations::Copy(source, flat, count, 0, 0);
  result.SetVectorType(VectorType::FLAT_VECTOR);
  const bool all = kCast(flat, result, count, parameters);
  if (is_constant) result.SetVectorType(VectorType::CONSTANT_VECTOR);
  return all;
}

// DuckDB takes a zone only after seconds, which '2024-05-01 06:00Z' lacks. So does '2024-05-01
// +02', which JDBC's `setDate` sends.
void add_seconds(Vector& texts, idx_t row, const std::string& text) {
  const size_t colon = text.find(':');
  const bool lacks_seconds =
      colon != text.npos && colon + 3 < text.size() && text[colon + 3] != ':';
  const bool lacks_clock = text.size() >= 12 && text[10] == ' ' &&
                           (text[11] == '+' || text[11] == '-' || absl::ascii_isalpha(text[11]));
  if (!lacks_seconds && !lacks_clock) return;
  const Result<TimeText> time = read_time_text(std::string(absl::StripAsciiWhitespace(text)));
  if (time.ok()) {
    FlatVector::GetData<string_t>(texts)[row] = StringVector::AddString(texts, time->to_the_second);
  }
}

bool cast_texts(Vector& texts, Vector& result, idx_t count, CastParameters& parameters) {
  const Id type = result.GetType().id();
  bool all = true;
  bool names_zone = false;
  for (idx_t row = 0; row < count; ++row) {
    if (FlatVector::IsNull(texts, row)) continue;
    const std::string text = FlatVector::GetData<string_t>(texts)[row].GetString();
    if (const Status clear = check_time_text(text, result.GetType()); !clear.ok()) {
      HandleCastError::AssignError(message_of(clear), parameters);
      FlatVector::SetNull(texts, row, true);
      all = false;
    }
    add_seconds(texts, row, text);
    names_zone = names_zone || std::ranges::count_if(text, absl::ascii_isalpha) > 1;
  }
  if (type != Id::TIMESTAMP_TZ || !names_zone) {
    return cast_as_before(texts, result, count, parameters) && all;
  }
  for (idx_t row = 0; row < count; ++row) {
    Vector text(texts, row, row + 1);
    Vector time(result.GetType(), 1);
    all = cast_as_before(text, time, 1, parameters) && all;
    VectorOperations::Copy(time, result, 1, 0, row);
  }
  return all;
}

bool cast_lengths(Vector& texts, Vector& result, idx_t count, CastParameters& parameters) {
  bool all = true;
  for (idx_t row = 0; row < count; ++row) {
    FlatVector::SetNull(result, row, FlatVector::IsNull(texts, row));
    if (FlatVector::IsNull(texts, row)) continue;
    const Result<interval_t> length =
        read_length_text(FlatVector::GetData<string_t>(texts)[row].GetString());
    if (length.ok()) {
      FlatVector::GetData<interval_t>(result)[row] = *length;
      continue;
    }
    HandleCastError::AssignError(message_of(length.status()), parameters);
    FlatVector::SetNull(result, row, true);
    all = false;
  }
  return all;
}

// Calls `use` with the units of a flat vector of decimals, in whatever integers those have.
template <class Use>
void with_units(Vector& decimals, Use use) {
  switch (decimals.GetType().InternalType()) {
    case PhysicalType::INT16:
      return use(FlatVector::GetData<int16_t>(decimals));
    case PhysicalType::INT32:
      return use(FlatVector::GetData<int32_t>(decimals));
    case PhysicalType::INT64:
      return use(FlatVector::GetData<int64_t>(decimals));
    default:
      return use(FlatVector::GetData<hugeint_t>(decimals));
  }
}

template <class Float>
bool cast_floats(Vector& floats, Vector& result, idx_t count, CastParameters& parameters) {
  const LogicalType& type = result.GetType();
  const Rounding rounding = parameters.cast_data->Cast<Mended>().as_postgresql
                                ? Rounding::as_postgresql
                                : Rounding::nearest;
  bool all = true;
  with_units(result, [&]<class Integer>(Integer* out) {
    for (idx_t row = 0; row < count; ++row) {
      FlatVector::SetNull(result, row, FlatVector::IsNull(floats, row));
      if (FlatVector::IsNull(floats, row)) continue;
      const Float number = FlatVector::GetData<Float>(floats)[row];
      if (const auto units = units_of(number, DecimalType::GetWidth(type),
                                      DecimalType::GetScale(type), rounding)) {
        out[row] = Hugeint::Cast<Integer>(*units);
        continue;
      }
      HandleCastError::AssignError(fmt::format("{} does not fit {}", number, type.ToString()),
                                   parameters);
      FlatVector::SetNull(result, row, true);
      all = false;
    }
  });
  return all;
}

// DuckDB divides, which gives the nearest double only if both numbers are exact as doubles. A long
// double tells it too, unless its three roundings could decide.
bool cast_decimals(Vector& decimals, Vector& result, idx_t count, CastParameters&) {
  constexpr long double kError = 0x1p-61L;
  const int scale = DecimalType::GetScale(decimals.GetType());
  const long double power = widened(Hugeint::POWERS_OF_TEN[scale]);
  FlatVector::Validity(result).Copy(FlatVector::Validity(decimals), count);
  with_units(decimals, [&](const auto* given) {
    for (idx_t row = 0; row < count; ++row) {
      if (FlatVector::IsNull(decimals, row)) continue;
      const hugeint_t units(given[row]);
      const long double near = widened(units) / power;
      double& out = FlatVector::GetData<double>(result)[row];
      out = static_cast<double>(near * (1 - kError));
      if (out == static_cast<double>(near * (1 + kError))) continue;
      const std::string text = fmt::format("{}e-{}", units_in(units), scale);
      std::from_chars(text.data(), text.data() + text.size(), out);
    }
  });
  return true;
}

// DuckDB's own cast keeps the low bits of a number that does not fit.
bool cast_bignums(Vector& bignums, Vector& result, idx_t count, CastParameters& parameters) {
  Vector texts(LogicalType::VARCHAR, count);
  VectorOperations::DefaultCast(bignums, texts, count);
  return VectorOperations::DefaultTryCast(texts, result, count, parameters.error_message);
}

cast_function_t mended_cast(const LogicalType& source, const LogicalType& target) {
  if (source.HasAlias()) return nullptr;
  if (source.id() == Id::BIGNUM && target.IsIntegral()) return cast_bignums;
  if (source.id() == Id::VARCHAR && target.id() == Id::INTERVAL) return flattened<cast_lengths>;
  if (source.id() == Id::VARCHAR && target.IsTemporal()) return flattened<cast_texts>;
  if (source.id() == Id::DECIMAL && target.id() == Id::DOUBLE) return flattened<cast_decimals>;
  if (target.id() != Id::DECIMAL) return nullptr;
  if (source.id() == Id::FLOAT) return flattened<cast_floats<float>>;
  return source.id() == Id::DOUBLE ? flattened<cast_floats<double>> : nullptr;
}

// DuckDB asks its list of binders from the last to the first, and this is the last.
BoundCastInfo bind(BindCastInput& input, const LogicalType& source, const LogicalType& target) {
  const bool as_postgresql = input.context && speaks_postgresql(*input.context);
  // Its clients are told that `tags` is JSON.
  if (as_postgresql && source.id() == Id::MAP && target == LogicalType::VARCHAR) {
    return input.GetCastFunction(source, LogicalType::JSON());
  }
  if (as_postgresql && target == LogicalType::VARCHAR) return postgresql_cast_to_text(source);
  if (as_postgresql && source.id() == Id::DECIMAL && target.id() != Id::DOUBLE)
    return postgresql_cast_to_number(source, target);
  const cast_function_t mended = mended_cast(source, target);
  if (mended == nullptr) return nullptr;
  const vector<BindCastFunction>& binders = input.function_set.bind_functions;
  for (size_t index = binders.size() - 1; index-- > 0;) {
    BindCastInput own(input.function_set, binders[index].info.get(), input.context);
    BoundCastInfo original = binders[index].function(own, source, target);
    if (original.function == nullptr) continue;
    return {mended, make_uniq<Mended>(std::move(original), as_postgresql)};
  }
  return nullptr;
}

}  // namespace

void mend_casts(DBConfig& config) { config.GetCastFunctions().bind_functions.emplace_back(bind); }

}  // namespace weir
