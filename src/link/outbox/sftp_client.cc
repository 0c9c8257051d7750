#include "link/outbox/sftp_client.h"

#include <endian.h>

namespace weir {

enum class SftpClient::Type : uint8_t {
  init = 1,
  version = 2,
  open = 3,
  close = 4,
  write = 6,
  set_attributes = 9,
  open_folder = 11,
  read_folder = 12,
  remove = 13,
  get_attributes = 17,
  rename = 18,
  status = 101,
  handle = 102,
  names = 104,
  attributes = 105,
};

namespace {

// Every server takes a write of this size, and with its fields it fills one SSH packet.
constexpr size_t kWriteBytes = 32'400;
// 2 MB, which fills a gigabit up to a round trip of 16 ms.
constexpr size_t kWritesUnderWayMax = 64;
constexpr uint32_t kReplyBytesMax = 1 << 20;
constexpr size_t kNamesMax = 500'000;

constexpr uint32_t kWriteCreateAndTruncate = 0x02 | 0x08 | 0x10;
constexpr uint32_t kEndOfFile = 1;
constexpr uint32_t kNoSuchFile = 2;
constexpr uint32_t kNoSpace = 14;

// Which attributes follow.
constexpr uint32_t kSize = 1;
constexpr uint32_t kOwners = 2;
constexpr uint32_t kMode = 4;
constexpr uint32_t kTimes = 8;
constexpr uint32_t kExtensions = 1U << 31;

std::string number(uint32_t value) {
  std::string bytes;
  ByteWriter(bytes).fixed(htobe32(value));
  return bytes;
}

std::string text(std::string_view value) { return number(value.size()).append(value); }

uint32_t take_number(ByteReader& reader) { return be32toh(reader.fixed<uint32_t>()); }

std::string_view take_text(ByteReader& reader) { return reader.raw(take_number(reader)); }

struct Times {
  uint32_t accessed_s = 0;
  uint32_t modified_s = 0;
};

Times take_attributes(ByteReader& reader) {
  const uint32_t present = take_number(reader);
  for (const uint32_t attribute : {kSize, kOwners, kMode}) {
    if ((present & attribute) != 0) reader.raw(attribute == kMode ? 4 : 8);
  }
  const Times times =
      (present & kTimes) != 0 ? Times{take_number(reader), take_number(reader)} : Times{};
  if ((present & kExtensions) == 0) return times;
  for (uint64_t texts = 2 * uint64_t{take_number(reader)}; texts > 0 && reader.ok(); --texts) {
    take_text(reader);
  }
  return times;
}

Status status_in(ByteReader& reader) {
  const uint32_t code = take_number(reader);
  const std::string_view words = take_text(reader).substr(0, 200);
  if (code == 0) return ok();
  if (code == kEndOfFile) return absl::CancelledError("there is no more");
  if (code == kNoSuchFile) return not_found("no such file or folder");
  if (code == kNoSpace) return no_space("the server's disk is full");
  return forbidden("the server says: {} ({})", words, code);
}

}  // namespace

Result<SftpClient> SftpClient::open(std::unique_ptr<SshChannel> channel) {
  SftpClient client(std::move(channel));
  WEIR_TRY(client.call(Type::init, "", Type::version).status());
  return client;
}

Status SftpClient::send(Type type, std::string_view fields) {
  std::string packet = number(5 + fields.size()) + static_cast<char>(type) + number(next_id_++);
  ++unanswered_;
  return channel_->write(packet.append(fields));
}

// Only writes are under way together, and each of them must succeed, so ids need no matching.
Result<std::string> SftpClient::receive(Type wanted) {
  WEIR_ASSIGN(const std::string start, channel_->read(4));
  ByteReader length(start);
  const uint32_t size = take_number(length);
  if (size == 0 || size > kReplyBytesMax) return unavailable("the server does not answer in SFTP");
  const Result<std::string> reply = channel_->read(size);
  WEIR_TRY(reply.status());
  --unanswered_;
  ByteReader reader(*reply);
  const auto type = reader.fixed<Type>();
  take_number(reader);
  if (type == Type::status) WEIR_TRY(status_in(reader));
  if (type != wanted) return unavailable("the server's answer does not fit the request");
  return std::string(reader.rest());
}

Result<std::string> SftpClient::call(Type type, std::string_view fields, Type wanted) {
  if (unanswered_ > 0) return unavailable("the server has left a request unanswered");
  WEIR_TRY(send(type, fields));
  return receive(wanted);
}

Status SftpClient::write(const std::string& path, const std::vector<SharedBytes>& pieces) {
  const std::string how = number(kWriteCreateAndTruncate) + number(kMode) + number(0644);
  WEIR_ASSIGN(const std::string handle, call(Type::open, text(path) + how, Type::handle));
  const Status written = write_and_close(handle, pieces);
  // The file is still open, and answers may be outstanding.
  return absl::IsPermissionDenied(written) ? unavailable("{}", message_of(written)) : written;
}

Status SftpClient::write_and_close(const std::string& handle,
                                   const std::vector<SharedBytes>& pieces) {
  uint32_t offset = 0;
  for (const SharedBytes& piece : pieces) {
    for (size_t done = 0; done < piece->size(); done += kWriteBytes) {
      const std::string_view part = std::string_view(*piece).substr(done, kWriteBytes);
      WEIR_TRY(send(Type::write,
                    (handle + number(0) + number(offset) + number(part.size())).append(part)));
      offset += part.size();
      if (unanswered_ >= kWritesUnderWayMax) WEIR_TRY(receive(Type::status).status());
    }
  }
  while (unanswered_ > 0) WEIR_TRY(receive(Type::status).status());
  return call(Type::close, handle, Type::status).status();
}

Status SftpClient::rename(const std::string& from, const std::string& to) {
  return call(Type::rename, text(from) + text(to), Type::status).status();
}

Status SftpClient::remove(const std::string& path) {
  return call(Type::remove, text(path), Type::status).status();
}

bool SftpClient::mark_unread(const std::string& path) {
  const std::string attributes =
      call(Type::get_attributes, text(path), Type::attributes).value_or("");
  ByteReader reader(attributes);
  const uint32_t modified_s = take_attributes(reader).modified_s;
  const std::string times = number(kTimes) + number(0) + number(modified_s);
  return modified_s != 0 && call(Type::set_attributes, text(path) + times, Type::status).ok();
}

Result<std::vector<OutboxFile>> SftpClient::list(const std::string& folder) {
  WEIR_ASSIGN(const std::string handle, call(Type::open_folder, text(folder), Type::handle));
  std::vector<OutboxFile> names;
  for (size_t calls = 0; calls + names.size() < kNamesMax; ++calls) {
    const Result<std::string> more = call(Type::read_folder, handle, Type::names);
    if (absl::IsCancelled(more.status())) {
      WEIR_TRY(call(Type::close, handle, Type::status).status());
      return names;
    }
    WEIR_TRY(more.status());
    ByteReader reader(*more);
    for (uint32_t count = take_number(reader); count > 0 && reader.ok(); --count) {
      const std::string name(take_text(reader).substr(0, 255));
      take_text(reader);  // as `ls -l` would show it
      names.push_back({name, take_attributes(reader).accessed_s != 0});
    }
    if (!reader.ok()) return unavailable("the server's listing is cut short");
  }
  return unavailable("the folder has over {} files", kNamesMax);
}

}  // namespace weir
