// `regexp_replace` refuses a replacement that RE2 cannot use. DuckDB would leave the text as it is,
// or replace too little, without a word.
#pragma once

#include <duckdb.hpp>

namespace weir {

void check_replacements(duckdb::ExtensionLoader& loader);

}  // namespace weir
