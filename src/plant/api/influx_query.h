// The few InfluxQL statements that clients send on their way to writing. Reading is done in SQL.
#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "base/status.h"
#include "store/common/catalog.h"

namespace weir {

// The body that InfluxDB would answer with. Changes nothing, since a database needs no creating.
Result<boost::json::value> answer_influx_query(const std::string& text, const Catalog& catalog);

}  // namespace weir
