#include "board/codec.h"

#include "base/tagged.h"

namespace weir::board {

std::string encode(const Delta& delta) { return tagged::encode(delta); }
std::string encode(const Envelope& envelope) { return tagged::encode(envelope); }
std::string encode(const Record& record) { return tagged::encode(record); }
Result<Envelope> decode_envelope(std::string_view bytes) { return tagged::decode<Envelope>(bytes); }
Result<Record> decode_record(std::string_view bytes) { return tagged::decode<Record>(bytes); }

}  // namespace weir::board
