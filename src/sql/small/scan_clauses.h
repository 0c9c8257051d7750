// The clauses of a small statement that say what is scanned.
#pragma once

#include "sql/small/small_statement.h"
#include "sql/small/words.h"

namespace weir {

// After FROM. Sets the kind of scan, and gives the table's columns.
const ScanColumns& read_table(Words& in, SmallStatement& statement);
// After WHERE. Sets the sources, the match and the range.
void read_conditions(Words& in, SmallStatement& statement);
// After `tags`: the name in brackets.
std::string read_tag_name(Words& in);

}  // namespace weir
