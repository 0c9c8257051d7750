// The replacements of library_mends.h for arithmetic that wraps around where it should fail.
#include <duckdb.hpp>

#include "sql/duckdb_repairs/library_mends.h"

void weir::link_overflow_mends() {}

namespace duckdb {

// `sum` and `avg` add up the parts of their threads with this.
hugeint_t& hugeint_t::operator+=(const hugeint_t& rhs) {
  if (!Hugeint::TryAddInPlace(*this, rhs)) throw OutOfRangeException("a sum overflows 128 bits");
  return *this;
}

// The library's version overlooks a borrow, so that 0 less the largest number is 1.
bool Uhugeint::TrySubtractInPlace(uhugeint_t& lhs, uhugeint_t rhs) {
  const bool fits = lhs >= rhs;
  lhs = lhs - rhs;
  return fits;
}

}  // namespace duckdb
