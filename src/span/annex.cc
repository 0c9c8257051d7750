#include "span/annex.h"

#include "base/hash.h"

namespace weir {
namespace {

class AnnexFile final : public File {
 public:
  AnnexFile(const Span& span, Extent extent) : span_(span), extent_(extent) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    if (offset > extent_.size || size > extent_.size - offset)
      return corrupt("the annex ends too soon");
    WEIR_ASSIGN(const std::string bytes, span_.read(extent_.offset + offset, size));
    bytes.copy(out, size);
    return ok();
  }
  Result<uint64_t> size() const override { return extent_.size; }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return truncate(0); }
  Status truncate(uint64_t /*size*/) override { return refused("an annex is immutable"); }
  Status sync() override { return ok(); }

 private:
  const Span& span_;
  Extent extent_;
};

uint64_t end_of_notes(const Span& span) {
  return span.layout().notes.offset + span.layout().notes.size;
}

}  // namespace

bool has_annex(const Span& span) {
  return span.layout().notes.size > 0 && span.layout().names.size > 0 &&
         span.layout().names.offset > end_of_notes(span);
}

uint64_t annex_bytes(const Span& span) {
  return has_annex(span) ? span.layout().names.offset - end_of_notes(span) : 0;
}

Result<OpenAnnex> open_annex(const Span& span) {
  WEIR_ASSIGN(const codec::NoteSection section, codec::read_note_section(span));
  const Extent extent{end_of_notes(span), span.layout().names.offset - end_of_notes(span),
                      section.annex.checksum};
  return OpenAnnex{section.annex, extent, std::make_shared<AnnexFile>(span, extent)};
}

Result<uint64_t> checksum_of_annex(const File& file) {
  WEIR_ASSIGN(const uint64_t size, file.size());
  uint64_t offset = 0;
  return checksum_of_parts([&] {
    const uint64_t part = std::min(kAnnexPartBytes, size - offset);
    return file.read(std::exchange(offset, offset + part), part);
  });
}

}  // namespace weir
