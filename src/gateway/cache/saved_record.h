// A gateway's small files, each with one tagged record. Both functions block.
#pragma once

#include "base/file_system.h"
#include "base/framing.h"
#include "base/tagged.h"

namespace weir::gateway {

template <class Record>
Status save_record(FileSystem& fs, const std::string& path, std::string_view magic,
                   const Record& record) {
  return publish_file(fs, path, Framing<uint32_t>{magic, 1}.wrap(tagged::encode(record)));
}

// A gateway is only a cache, so a file that cannot be read gives an empty record.
template <class Record>
Record load_record(FileSystem& fs, const std::string& path, std::string_view magic) {
  const std::string bytes = read_file(fs, path).value_or("");
  const Result<std::string_view> body = Framing<uint32_t>{magic, 1}.unwrap(bytes, path);
  return body.ok() ? tagged::decode<Record>(*body).value_or(Record{}) : Record{};
}

}  // namespace weir::gateway
