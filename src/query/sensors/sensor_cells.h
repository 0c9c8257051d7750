// A rule of the sensor catalog as a row of text.
#pragma once

#include <array>

#include "query/sensors/sensor_catalog.h"

namespace weir {

// Stored rows and the catalog's version go by this order, so a new column belongs at the end.
inline constexpr auto kSensorColumns = std::to_array<std::string_view>(
    {"source", "pattern", "hold", "rests", "modulus", "energy_max", "fillers", "unit",
     "description", "quality", "good", "alias", "alias_source", "alias_db", "alias_until"});
inline constexpr size_t kSensorKeyColumns = 2;  // these say which series, and the rest declare

// One cell for each column, up to the last that is not empty.
using SensorCells = std::vector<std::string>;

// Equal rules get equal cells. This spelling must never change, since versions are hashes of it.
SensorCells cells_of(const SensorRule& rule);

// Reads a cell as a person or a spreadsheet may have written it. A file with commas between its
// cells has no decimal commas, which settles some numbers.
Status read_cell(size_t column, const std::string& text, bool may_have_decimal_commas,
                 SensorRule& rule);

// Such as "90s", "15m", "36h", "2d" or "forever". Exact.
std::string spell_length(Duration length);
std::string spell_amount(Sensor::Millionths amount);

}  // namespace weir
