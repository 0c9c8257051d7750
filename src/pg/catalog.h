// As much of PostgreSQL's system catalogs as its clients need to find Weir's tables and columns.
#pragma once

#include <string>
#include <vector>

namespace weir::pg {

struct CatalogTable {
  std::string name;
  std::string query;  // may read the tables listed before it
};

const std::vector<CatalogTable>& catalog_tables();

}  // namespace weir::pg
