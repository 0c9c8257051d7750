// A machine's own copy of the office's access (access.h), in a file outside its data folder.
//
// The machines of a drill have the office's origin too. So the note also says where its office was,
// and one that was made elsewhere, under another list, counts for nothing.
#pragma once

#include "base/file_system.h"
#include "office/cluster/options.h"

namespace weir::office {

struct AccessNote {
  enum class Kind : uint8_t {
    own,
    of_another_list,  // one of the two was restored with a list since, so only revocations count
    foreign,
  };

  // Empty if there is none.
  static Result<AccessNote> load(FileSystem& fs, const OfficeOptions& options);
  static Status save(FileSystem& fs, const OfficeOptions& options, const Access& access,
                     bool is_leaving);

  // For a node with that directory, and `seed` from its settings.
  Kind kind_for(const Directory& directory, const Directory& seed) const;
  // What the directory takes from a note of its own.
  Access own_access_for(const Directory& directory) const;
  // Those that the directory lacks, as changes to it. None if the note is foreign.
  Access revocations_for(const Directory& directory, const Directory& seed) const;
  // The same without what its list merely left out, which may have been a drill's choice.
  Access commanded_revocations_for(const Directory& directory, const Directory& seed) const;
  // Release 0.2.0 gave an office a new origin at a restore, so what it noted during a rollback
  // looks foreign. Refuses if such a note has revoked what the directory may grant.
  Status check_is_not_of_a_rollback(const Directory& directory) const;

  Access access;
  std::set<std::string> peer_urls;  // in its node's settings; empty from 0.4.0 and earlier
  bool is_packed = false;           // as by 0.3.0 and earlier
  bool is_leaving = false;          // its node was drained, so the office went on without it
};

}  // namespace weir::office
