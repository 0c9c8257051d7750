// How two copies of the directory are related. Their versions alone cannot tell: another office
// counts from 1 too, and a restored office uses the numbers after its backup a second time.
//
// So the audit trail decides. Every command adds a row that no other branch has. Say that an office
// was backed up after the commands A and B, then ran C, and was restored and ran D. The copy [A B]
// is an ancestor of both [A B C] and [A B D], and those two have parted, whatever their versions.
#pragma once

#include "office/cluster/directory.h"

namespace weir::office {

// Both must have been agreed on, and not be mere settings.
bool are_of_one_office(const Directory& one, const Directory& other);

// Whether `later` is a later version of `earlier`, and may take its place.
bool descends_from(const Directory& later, const Directory& earlier);

}  // namespace weir::office
