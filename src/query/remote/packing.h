// A light coding of a page's columns, cheaper than sending the bytes that it saves: steps between
// neighbours, in as many whole bytes as they need (docs/internals/formats/scan.md).
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "span/model.h"

namespace weir {

// The sizes of the chunks in which all columns of a page are packed. Steps are small only within a
// series, so a chunk ends with its series, unless that would make it tiny.
std::vector<uint16_t> plan_chunks(std::span<const SeriesId> series);

// For SeriesId, int64_t, uint64_t and ValueType. The chunks' sizes add up to the column's.
template <class T>
void pack_column(const std::vector<T>& column, std::span<const uint16_t> chunks, ByteWriter& out);
// Fails `in` unless it begins with a column of exactly `rows` values.
template <class T>
void unpack_column(ByteReader& in, size_t rows, std::vector<T>& column);

}  // namespace weir
