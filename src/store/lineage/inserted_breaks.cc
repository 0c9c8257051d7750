#include "store/lineage/inserted_breaks.h"

#include "base/hash.h"
#include "base/wire.h"
#include "store/lineage/history.h"

namespace weir::storage {
namespace {

// Where each of `stored` is in `ruled`. Empty unless all are, and one of them has moved.
std::vector<size_t> new_places(std::span<const LineageBreak> stored,
                               std::span<const LineageBreak> ruled) {
  std::vector<size_t> places;
  for (size_t place = 0; place < ruled.size() && places.size() < stored.size(); ++place) {
    if (id_of(ruled[place]) == id_of(stored[places.size()])) places.push_back(place);
  }
  const bool moved = !places.empty() && places.back() >= stored.size();
  return places.size() == stored.size() && moved ? places : std::vector<size_t>();
}

Status move_era(FileSystem& fs, const std::string& from, const std::string& to) {
  const Status found = fs.list(from).status();
  if (from == to || absl::IsNotFound(found)) return ok();
  WEIR_TRY(found);
  // A start between an interrupted try and this one has made the old folder again.
  return fs.list(to).ok() ? fs.remove(from) : fs.rename(from, to);
}

}  // namespace

uint64_t id_of(const LineageBreak& facts) {
  return checksum(wire::encode(std::array<uint64_t, 4>{facts.old_last.value, facts.lineage,
                                                       facts.new_after.value,
                                                       static_cast<uint64_t>(facts.wall_ns)}));
}

bool has_inserted_breaks(std::span<const LineageBreak> stored,
                         std::span<const LineageBreak> ruled) {
  return !new_places(stored, ruled).empty();
}

Status adopt_inserted_breaks(FileSystem& fs, const std::string& folder,
                             std::span<const LineageBreak> ruled) {
  WEIR_ASSIGN(const std::vector<LineageBreak> stored, read_breaks(fs, folder));
  const std::vector<size_t> places = new_places(stored, ruled);
  if (places.empty()) return ok();
  for (size_t index = stored.size(); index-- > 0;) {
    WEIR_TRY(move_era(fs, folder + "/" + era_folder_name(index + 1, &stored[index]),
                      folder + "/" + era_folder_name(places[index] + 1, &stored[index])));
  }
  WEIR_TRY(fs.sync_folder(folder));
  const std::span<const LineageBreak> adopted = ruled.first(places.back() + 1);
  return publish_file(fs, folder + "/" + kBreaksFileName,
                      encode_breaks({adopted.begin(), adopted.end()}));
}

}  // namespace weir::storage
