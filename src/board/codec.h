// The bytes of messages and stored records, whose codecs are compiled only here.
#pragma once

#include "board/messages.h"

namespace weir::board {

// One state of a keeper's disk, by what tells it from the state before.
struct Record {
  Term promise;
  Delta board;
  bool is_empty = false;
};

std::string encode(const Delta& delta);
std::string encode(const Envelope& envelope);
std::string encode(const Record& record);
Result<Envelope> decode_envelope(std::string_view bytes);
Result<Record> decode_record(std::string_view bytes);

}  // namespace weir::board
