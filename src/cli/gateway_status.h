#pragma once

#include <boost/json/object.hpp>

namespace weir {

// The table that `weir status` shows for a gateway.
void print_gateway_status(const boost::json::object& status);

}  // namespace weir
