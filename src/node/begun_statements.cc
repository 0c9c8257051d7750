#include "node/begun_statements.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

namespace weir {
namespace {

constexpr uint64_t kSlackBytes = 256 << 10;

std::string records_of(const BegunStatements::Lines& lines) {
  std::string records;
  for (const auto& [id, line] : lines)
    absl::StrAppend(&records, id, " ", line.token, " ", line.text);
  return records;
}

}  // namespace

Result<BegunStatements::Lines> BegunStatements::read_left_over() const {
  const Result<std::string> text = read_file(fs_, path_);
  if (absl::IsNotFound(text.status())) return Lines();
  WEIR_TRY(text.status());
  Lines lines;
  const std::string whole = text->substr(0, text->rfind('\n') + 1);
  for (const auto record : absl::StrSplit(whole, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(record, absl::MaxSplits(' ', 2));
    uint64_t id = 0;
    if (!absl::SimpleAtoi(words[0], &id)) continue;
    if (words.size() == 3) {
      lines[id] = {words[1], words[2] + '\n'};
    } else {
      lines.erase(id);
    }
  }
  return lines;
}

Status BegunStatements::update(Lines begun, const std::vector<uint64_t>& logged) {
  std::string records = records_of(begun);
  lines_.merge(begun);
  for (const uint64_t id : logged) {
    lines_.erase(id);
    absl::StrAppend(&records, id, "\n");
  }
  if (file_ == nullptr || bytes_ > rewrite_at_bytes_) return rewrite();
  Status written = file_->write(bytes_, records);
  bytes_ += records.size();
  if (!written.ok()) file_.reset();
  return written;
}

Status BegunStatements::rewrite() {
  file_.reset();
  const std::string records = records_of(lines_);
  const std::string temporary = path_ + std::string(kTemporarySuffix);
  WEIR_ASSIGN(auto file, fs_.open(temporary, OpenMode::replace));
  WEIR_TRY(file->write(0, records));
  WEIR_TRY(fs_.rename(temporary, path_));
  file_ = std::move(file);
  bytes_ = records.size();
  rewrite_at_bytes_ = 2 * bytes_ + kSlackBytes;
  return ok();
}

}  // namespace weir
