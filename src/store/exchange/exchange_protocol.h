// The messages of SpanExchange. The puller asks, and repeats whatever is not answered.
//
// It first asks what comes next. Small live spans come in the answer. Anything else is only listed,
// and is then fetched by the transfer. So no message grows with the data.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "base/status.h"
#include "base/time.h"
#include "store/common/lineage_break.h"
#include "store/common/range.h"

namespace weir::storage::exchange {

inline constexpr std::string_view kRequestChannel = "spans";
inline constexpr std::string_view kReplyChannel = "span-data";

inline constexpr size_t kNeedsMax = 1024;
inline constexpr size_t kItemsMax = 256;

inline constexpr Duration kRepeatAfter = 500ms;
inline constexpr Duration kSilenceMax = 3s;

struct Need {
  Range range;
  bool files_only = false;
};

// Something that is fetched by the transfer.
struct Item {
  enum class Kind : uint8_t { file, live_span, ledger, rollup };

  Kind kind = Kind::file;
  Range range;          // of a ledger, up to its floor
  uint64_t serial = 0;  // tells it from others of its kind and range
  uint64_t size_bytes = 0;
  uint64_t thinned = 0;  // as in a file's name
  bool is_stub = false;
  // Of a file that is no stub. Any peer's file with this one will do, whatever its serial.
  uint64_t fingerprint = 0;
  bool is_proofread = false;  // as in SpanFile
  std::string name;           // of a rollup

  bool operator==(const Item&) const = default;
};

// The transfer's name of an item is this letter and that record.
inline constexpr char kItemKind = 'x';
struct PlacedItem {
  std::string source;
  uint64_t era = 0;
  Item item;
};
std::string name_of(const PlacedItem& placed);
Result<PlacedItem> item_named(std::string_view name);

// Asks for the first things that the puller lacks.
struct Next {
  uint64_t breaks = 0;
  Position applied;
  std::vector<Need> needs;  // in order
  bool surveys = false;     // if nothing meets them, a listing of no items says what is thinned
  std::vector<std::string> rollups;  // in place of `needs`: up to kItemsMax names
};

// Only to or from release 0.4.1 (compat/store/old_chunks.h).
struct ChunkOf {
  Item item;
  uint64_t offset = 0;
};

// Says that a file failed verification.
struct Suspect {
  Range range;
  std::string rollup;  // its name, if it is one
};

struct Request {
  std::string source;
  uint64_t id = 0;
  uint64_t era = 0;
  std::variant<Next, ChunkOf, Suspect> body;
  // The puller's breaks (lineage/inserted_breaks.h), which say what its number of an era means.
  std::vector<uint64_t> break_ids;
};

struct Nothing {};
// The answer is being prepared: ask again.
struct Later {};
// To a `ChunkOf`: the item has been replaced or has expired since it was listed.
struct Gone {};
// The server has no such source, or cannot read the file.
struct Failure {
  std::string message;
};
// The first that the puller does not know.
struct Break {
  uint64_t breaks_before = 0;  // since the puller may have learned of it meanwhile
  LineageBreak facts;
};
struct LiveSpans {
  std::vector<SharedBytes> spans;
  Position last;
};
// How many rows retention has left in an applied file.
struct RowsLeft {
  uint64_t era = 0;
  Range range;
  uint64_t row_count = 0;
};
struct Listing {
  std::vector<Item> items;  // in order
  // If one of them is thinned: all files before that one (thinning.h).
  std::vector<RowsLeft> earlier;
};

using Answer = std::variant<Nothing, Later, Gone, Failure, Break, LiveSpans, Listing>;

struct Reply {
  std::string source;
  uint64_t id = 0;
  Position applied;  // by the server, in the era asked for
  Answer answer;
  bool lends = false;  // the server has the transfer, which release 0.4.1 had not
};

}  // namespace weir::storage::exchange
