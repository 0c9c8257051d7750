#include "compat/office/old_directory.h"

#include <gmock/gmock.h>

#include "base/formats.h"
#include "office/cluster/directory_file.h"

namespace weir::office {
namespace {

using testing::ElementsAre;

const std::string kFirst(64, 'a');
const std::string kSecond(64, 'b');

// As release 0.4.1 words them.
const std::vector<AuditEvent> kEvents{
    {.action = "enrol", .detail = "cccccccccccccccc with key " + kFirst + " on o1, o2, o3"},
    {.action = "add-key", .detail = "s01 may sign with " + kSecond},
    {.action = "retire-key",
     .detail = "s01 may no longer sign with " + key_id(kFirst) +
               ", which still proves its spans up to position 7"},
    {.action = "new-lineage", .detail = "s01 follows dddddddddddddddd"}};

TEST(OldDirectory, ItsAuditSaysWhichKeysTheCommandsNamed) {
  const Directory whole =
      std::get<Directory>(decode_entry(encode_entry(Directory{.audit = kEvents})).value());
  Directory patched;
  for (const AuditEvent& event : kEvents)
    apply_entry(
        decode_entry(encode_entry(Patch{.based_on = patched.version, .event = event})).value(),
        patched);
  for (const Directory& directory : {whole, patched}) {
    EXPECT_THAT(directory.key_commands.named, ElementsAre(key_id(kFirst), key_id(kSecond)));
    EXPECT_THAT(directory.key_commands.retired, ElementsAre(key_id(kFirst)));
  }
}

TEST(OldDirectory, ANewOneDoesNotGoByItsAudit) {
  Directory directory{.audit = kEvents, .format_level = kFormatsOf050};
  recover_key_commands(directory);
  EXPECT_THAT(directory.key_commands.named, testing::IsEmpty());
}

}  // namespace
}  // namespace weir::office
