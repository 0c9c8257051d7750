// Rounds floats by the digits that one would write. DuckDB multiplies by a power of ten, and so
// rounds 145 / 1000.0 to 0.14, and cuts 0.29 to 0.28.
#pragma once

#include <duckdb.hpp>
#include <optional>

namespace weir {

enum class Rounding : uint8_t {
  toward_zero,    // of the fewest digits that read back the same
  nearest,        // of the same digits, with halves away from zero
  as_postgresql,  // like `nearest`, but of the digits that every float of the size has right
};

// In units of 10^-scale. Nothing if that takes over `width` digits, or the number is not finite.
template <class Float>
std::optional<duckdb::hugeint_t> units_of(Float number, int width, int scale, Rounding rounding);

void mend_rounding(duckdb::ExtensionLoader& loader);
extern const char* const kRoundingMacrosSql;

}  // namespace weir
