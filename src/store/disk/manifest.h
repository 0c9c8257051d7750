// An era's manifest: what a start would otherwise have to read from each span file
// (docs/internals/formats/store.md).
//
// The files that are in the folder are still the state. An entry without a file means nothing, and
// a file without an entry is opened. So the manifest may be late, damaged or missing.
#pragma once

#include "span/layout.h"
#include "store/disk/span_file.h"

namespace weir::storage {

inline constexpr const char* kManifestFileName = "manifest";

struct ListedFile {
  SpanFileName name;
  SpanOutline outline;
  SpanNotes notes;
  // As in Arrival. Past a skipped gap, they are complete only after those of all earlier files.
  std::vector<NamedSeries> names;
  std::string cold_key;  // these two if the file is a stub
  uint64_t stub_bytes = 0;
};

std::string encode_manifest(const std::vector<ListedFile>& files);
Result<std::vector<ListedFile>> decode_manifest(std::string_view bytes);

}  // namespace weir::storage
