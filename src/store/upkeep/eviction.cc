#include "store/upkeep/eviction.h"

#include "span/annex.h"
#include "store/cold/cold_file.h"
#include "store/cold/object_name.h"

namespace weir::storage {
namespace {

ObjectName name_for(const Stored& stored, const std::string& office) {
  return ObjectName::of(*stored.span, office, stored.file->name().thinned);
}

// Whether the two hold the same writes, but for those that retention has taken out.
bool are_of_one_stretch(const SpanHeader& one, const SpanHeader& other) {
  return one.lineage == other.lineage && start_of(one) == start_of(other) &&
         end_of(one) == end_of(other) && one.row_checksum == other.row_checksum;
}

Result<uint64_t> annex_checksum(const Span& span) {
  if (!has_annex(span)) return 0;
  WEIR_ASSIGN(const OpenAnnex annex, open_annex(span));
  return annex.note.checksum;
}

// Other bytes than its own are decoded in full, which proves the checksum of their rows.
Status check_stands_for(const Span& copy, const Span& own, bool may_be_thinner = false) {
  if (copy.fingerprint() == own.fingerprint()) return verify_bytes(copy);
  WEIR_ASSIGN(const uint64_t annex, annex_checksum(own));
  WEIR_ASSIGN(const uint64_t copied_annex, annex_checksum(copy));
  const bool has_its_rows =
      copy.header().expired_checksum == own.header().expired_checksum && annex == copied_annex;
  WEIR_ASSIGN(const SpanNotes notes, own.notes());
  WEIR_ASSIGN(const SpanNotes copied_notes, copy.notes());
  if (!are_of_one_stretch(copy.header(), own.header()) || notes != copied_notes ||
      !(has_its_rows || may_be_thinner)) {
    return corrupt("it holds other rows");
  }
  return verify(copy);
}

// A share that has been unmounted takes and returns objects like the real one.
Status check_confirmed(ObjectStore& objects, const std::string& office) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes,
              objects.list(office_note(office, kConfirmedWord)));
  return notes.empty()
             ? unavailable(
                   "{} is not the store that was confirmed. Mount that, or run `weir cold confirm`",
                   objects.url())
             : ok();
}

// `not_found` if the object is unfit.
Result<Stored> adopt(const ObjectInfo& object, const Stored& own, SegmentFolder& folder,
                     bool is_thinner = false) {
  const ObjectName name = ObjectName::parse(object.key).value_or(ObjectName{});
  const Result<SpanPtr> span = Span::open(ColdFile::afresh(folder.cold_store()->objects(), object));
  const Status checked =
      span.ok() ? check_stands_for(**span, *own.span, is_thinner) : span.status();
  if (absl::IsDataLoss(checked)) return not_found("{}: {}", object.key, message_of(checked));
  WEIR_TRY(checked);
  WEIR_ASSIGN(Stub stub, Stub::of(**span, object.key, folder.is_partial()));
  stub.times = TimeMap::of((*span)->fingerprint() == own.span->fingerprint() ? own.span : *span);
  return folder.make_stub(own.range(), is_thinner ? name.thinned : own.file->name().thinned,
                          stub.encode());
}

Result<Stored> adopt_any(const Stored& own, SegmentFolder& folder, const std::string& office,
                         const std::set<uint64_t>& stages = {}) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> found,
              folder.cold_store()->objects()->list(name_for(own, office).stem()));
  for (const ObjectInfo& object : found) {
    const std::optional<ObjectName> name = ObjectName::parse(object.key);
    if (!name) continue;
    const uint64_t rows = own.header().row_count;
    const bool is_thinner = name->row_count <= rows && name->thinned != own.file->name().thinned &&
                            stages.contains(name->thinned);
    if (name->row_count != rows && !is_thinner) continue;
    if (own.cold && object.key == own.cold->object().key) continue;
    if (!own.cold) WEIR_TRY(check_confirmed(*folder.cold_store()->objects(), office));
    Result<Stored> stub = adopt(object, own, folder, is_thinner);
    if (!absl::IsNotFound(stub.status())) return stub;
  }
  return not_found("the cold store has no sound copy");
}

}  // namespace

Result<Stored> evict(const Stored& file, SegmentFolder& folder, const std::string& office,
                     bool may_upload) {
  Result<Stored> stub = adopt_any(file, folder, office);
  if (!absl::IsNotFound(stub.status()) || !may_upload) return stub;
  // A peer may be writing the same key, so these must be the bytes that it stands for.
  if (const Status sound = verify_bytes(*file.span); !sound.ok()) return file.blame(sound);
  const ObjectInfo object{name_for(file, office).key(), file.span->size_bytes()};
  ObjectStore& objects = *folder.cold_store()->objects();
  WEIR_TRY(check_confirmed(objects, office));
  WEIR_TRY(objects.put(object.key, *file.file));
  // Between the writing and the reading, so that a change of store at any moment fails one of them.
  WEIR_TRY(check_confirmed(objects, office));
  stub = adopt(object, file, folder);
  if (!absl::IsNotFound(stub.status())) return stub;
  return unavailable("an upload did not read back as it was written: {}",
                     message_of(stub.status()));
}

Status check_object(const Stored& stub, ColdCheck depth) {
  if (depth == ColdCheck::stub) return ok();
  WEIR_ASSIGN(const SpanPtr span,
              Span::open(ColdFile::afresh(stub.cold->store()->objects(), stub.cold->object())));
  if (span->fingerprint() != stub.span->fingerprint()) return corrupt("it holds another span");
  return depth == ColdCheck::whole ? verify_bytes(*span) : ok();
}

Stored with_time_map(const Stored& stub, SegmentFolder& folder) {
  if (!TimeMap::is_needed(stub.header())) return stub;
  std::optional<Stub> record = Stub::read(*stub.file).value_or(std::nullopt);
  if (!record || record->times) return stub;
  record->ahead.reset();
  record->times = TimeMap::of(stub.span);
  if (!record->times) return stub;
  return folder.make_stub(stub.range(), stub.file->name().thinned, record->encode()).value_or(stub);
}

Status check_is_the_store_of(const std::string& key, ObjectStore& objects,
                             const std::string& office) {
  const std::string writer = ObjectName::parse(key).value_or(ObjectName{}).office;
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes, objects.list(office_note(writer, "")));
  for (const ObjectInfo& note : notes) {
    const std::string word = parse_office_note(note.key).second;
    if (word == kConfirmedWord || word == kReleasedWord) return ok();
  }
  return check_confirmed(objects, office);
}

Result<Stored> find_other_object(const Stored& stub, SegmentFolder& folder,
                                 const std::string& office, const std::set<uint64_t>& stages) {
  return adopt_any(stub, folder, office, stages);
}

Status put_back(const Stored& stub, const std::shared_ptr<const File>& copy,
                const std::string& office) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(copy));
  WEIR_TRY(check_stands_for(*span, *stub.span));
  const bool is_same = span->fingerprint() == stub.span->fingerprint();
  const ObjectName other = ObjectName::of(*span, office, stub.file->name().thinned);
  return stub.cold->store()->objects()->put(is_same ? stub.cold->object().key : other.key(), *copy);
}

}  // namespace weir::storage
