#include "link/format/inspect.h"

#include <fmt/ranges.h>

#include <ranges>

#include "link/format/cut_span.h"
#include "span/delete_pattern.h"
#include "span/reader.h"
#include "span/rows.h"

namespace weir {
namespace {

std::string_view name_of(SpanKind kind) { return kind == SpanKind::live ? "live" : "sealed"; }

std::string_view name_of(Standing standing) {
  if (standing == Standing::no_quorum) return "a node without a quorum (health only)";
  return standing == Standing::leading ? "the plant's leader" : "weir export";
}

std::string text_of(Range range) { return fmt::format("{} to {}", range.after + 1, range.last); }

std::string text_of(const Boundary& boundary) {
  return fmt::format("position {}, hash {:016x}, {}", boundary.position, boundary.hash,
                     format_wall(boundary.wall_ns));
}

std::string text_of(const Slice& slice) {
  const auto& [stream, extent, column, seed, spans, layers] = slice;
  if (slice.is_mix()) {
    return fmt::format("a mix of {} layers of stream {:08x}, column {} of {}",
                       slice.is_thin() ? layers.size() : column.layers_in(extent).size(), stream,
                       column.start / column.width + 1, column.layer_bytes / column.width);
  }
  const auto& [span, offset] = spans.front();
  return fmt::format("sealed {} to {}, from byte {} of {}", span.range.after + 1, span.range.last,
                     extent.from - offset, span.size_bytes);
}

std::string text_of(const Term& term) {
  return fmt::format("{} {}, stripe {} of {}, {} shard {}", name_of(term.span.kind),
                     text_of(term.span.range), term.stripe + 1, term.span.stripes(),
                     term.is_parity() ? "parity" : "data", term.shard + 1);
}

class Inspector {
 public:
  Inspector(const InspectOptions& options, const LineSink& print)
      : options_(options), print_(print) {}

  Status span(const SpanPtr& span) {
    const SpanHeader& header = span->header();
    line("span", "{}, {} bytes", name_of(header.kind), span->size_bytes());
    line("source", "{:?}, lineage {:016x}", header.source, header.lineage);
    line("after", "{}", text_of(header.after));
    line("last", "{}", text_of(header.last));
    line("rows", "{}, checksum {:016x}", header.row_count, header.row_checksum);
    if (header.row_count > 0) {
      line("times", "{} to {}", format_wall(header.min_time_ns), format_wall(header.max_time_ns));
    }
    line("series", "{} in all, {} new", header.series_after,
         header.series_after - header.series_before);
    WEIR_TRY(verify(*span));
    WEIR_TRY(notes(*span));
    return options_.rows ? rows(span) : ok();
  }

  Status diode_file(const File& file, std::string_view start, uint64_t size) {
    const FileHead head = read_head_unverified(start);
    if (head.rejection) return corrupt("{}: {}", weir::name_of(*head.rejection), head.detail);
    line("diode file", "version {}, {} bytes, of which {} in its head", head.version, size,
         head.head_bytes);
    line("source", "{:?}", head.source);
    Status signature = check_signature(head, start);
    manifest(head.manifest);
    health(head.manifest.health);
    line("outbox", "{} bytes in earlier files, remove_after {}", head.manifest.outbox.bytes_before,
         format_duration(head.manifest.outbox.remove_after));
    for (const SpanProof& proof : head.proofs) {
      line("proof", "{} {}, digest {:02x}", name_of(proof.span.kind), text_of(proof.span.range),
           fmt::join(proof.digest, ""));
    }
    WEIR_TRY(packets(head, file));
    if (size > head.file_bytes) {
      return corrupt("{} bytes follow the last packet", size - head.file_bytes);
    }
    return signature;
  }

 private:
  template <class... Args>
  void line(std::string_view name, fmt::format_string<Args...> text, Args&&... args) {
    print_(fmt::format("{:<12}{}", name, fmt::format(text, std::forward<Args>(args)...)));
  }

  Status notes(const Span& span) {
    WEIR_ASSIGN(const SpanNotes notes, span.notes());
    for (const Epoch& epoch : notes.epochs) line("epoch", "{:016x} from {}", epoch.id, epoch.first);
    for (const Deletion& deletion : notes.deletions) {
      line("deletion", "at {}: {} series, {} to {}", deletion.position, deletion.series.size(),
           format_wall(deletion.from_ns), format_wall(deletion.to_ns));
    }
    for (const AuditEvent& event : notes.audit) {
      if (const std::optional<DeletePattern> asked = pattern_in(event)) {
        line("pattern", "at {}: db {:?}, key {:?}, field {:?}", event.position, asked->pattern.db,
             asked->pattern.key, asked->pattern.field);
        continue;
      }
      line("audit", "at {}: {:?} {:?} {:?}", event.position, event.actor, event.action,
           event.detail);
    }
    return ok();
  }

  Status rows(const SpanPtr& span) {
    WEIR_ASSIGN(const std::vector<NamedSeries> names, span->names());
    for (const auto& [id, name] : names) {
      line("name", "#{} db {:?} key {:?} field {:?}", id, name.db, name.key, name.field);
    }
    SpanReader reader(span);
    Rows rows;
    while (true) {
      WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
      if (block == nullptr) return ok();
      WEIR_TRY(reader.decode(*block, {.positions = false}, rows));
      for (size_t row = 0; row < rows.size(); ++row) {
        line("row", "#{} {} {}", rows.series[row], rows.time_ns[row], value_text(rows, row));
      }
    }
  }

  Status check_signature(const FileHead& head, std::string_view start) {
    line("signed with", "{:016x}", fmt::join(head.signed_with, ", "));
    if (options_.keys.empty()) {
      line("signature", "NOT CHECKED: give the plant's public key with --key");
      return ok();
    }
    const FileHead verified = read_head(start, {{head.source, options_.keys}});
    if (verified.rejection) {
      return forbidden("{}: {}", weir::name_of(*verified.rejection), verified.detail);
    }
    line("signature", "good, by {:016x}", verified.key_id);
    return ok();
  }

  void manifest(const Manifest& manifest) {
    line("written by", "{}", name_of(manifest.standing));
    line("file", "{} of session {:016x}, at {}, log time {}", manifest.counter, manifest.session,
         format_wall(manifest.wall_ns), format_duration(manifest.log_time));
    line("diode", "{}", manifest.link + 1);
    line("lineage", "{:016x}", manifest.lineage);
    for (const Epoch& epoch : manifest.epochs) {
      line("epoch", "{:016x} from {}", epoch.id, epoch.first);
    }
    line("newest", "{}", text_of(manifest.head));
    for (const Landmark& landmark : manifest.landmarks) {
      line("landmark", "position {}, hash {:016x}", landmark.position, landmark.hash);
    }
    line("sending", "from position {}", manifest.sending_after + 1);
    for (const Range& range : manifest.resending) line("resending", "{}", text_of(range));
    line("kept", "from position {}", manifest.kept_after.position + 1);
    for (const SealSum& seal : manifest.seals) {
      line("seal", "{}, row checksum {:016x}", text_of(seal.range), seal.row_checksum);
    }
    const KeptBudget& kept = manifest.budget;
    line("budget", "loss {}, bursts of {}, outage {}, catch-up {} (wanted {})", kept.loss,
         kept.burst, format_duration(kept.outage), format_duration(kept.catch_up),
         format_duration(kept.catch_up_wanted));
    line("link", "{} of {} bytes/s, a file every {}, pick-up {}", kept.used_bytes_per_s,
         kept.link_bytes_per_s, format_duration(kept.tick), format_duration(kept.pick_up));
  }

  void health(const PlantHealth& health) {
    line("node", "{:?} of {}, release {:?}, down: {}", health.node, health.node_count,
         health.version, health.nodes_down);
    line("disk", "{} of {} bytes free, retention {}, {} spans evicted", health.disk_free_bytes,
         health.disk_total_bytes, format_duration(health.retention), health.evicted_spans);
    line("refused", "{} writes, {} lines", health.refused_writes, health.refused_lines);
    line("unsent", "{} bytes", health.unsent_bytes);
    for (const Alarm& alarm : health.alarms) {
      line("alarm", "{:?} {:?} {:?}", alarm.code, alarm.message, alarm.action);
    }
  }

  Status packets(const FileHead& head, const File& file) {
    const Unpacked unpacked = unpack(head, file, [](const PacketLabel&) { return true; });
    line("packets", "{} listed, {} whole", head.manifest.packets.size(), unpacked.packets.size());
    for (const PacketLabel& label : head.manifest.packets) {
      const auto packet = std::ranges::find(unpacked.packets, label, &Packet::label);
      const bool whole = packet != unpacked.packets.end();
      line("packet", "{}, {} bytes{}",
           label.slice ? text_of(*label.slice) : text_of(label.terms.front()), label.size_bytes(),
           whole ? "" : ": MISSING OR DAMAGED");
      for (const Term& term : label.terms | std::views::drop(1)) line("  xor", "{}", text_of(term));
      if (options_.rows && whole && label.is_whole_span()) {
        WEIR_ASSIGN(const SpanPtr inside, Span::open(packet->bytes));
        WEIR_TRY(span(inside));
      }
    }
    return unpacked.damage ? corrupt("{}", weir::name_of(*unpacked.damage)) : ok();
  }

  const InspectOptions& options_;
  const LineSink& print_;
};

}  // namespace

Status inspect(const std::shared_ptr<File>& file, const InspectOptions& options,
               const LineSink& print) {
  WEIR_ASSIGN(const uint64_t size, file->size());
  WEIR_ASSIGN(const std::string start, file->read(0, std::min(size, kHeadBytesMax)));
  if (start.starts_with(kDiodeFileMagic)) {
    return Inspector(options, print).diode_file(*file, start, size);
  }
  const Result<SpanPtr> span = Span::open(file);
  if (!span.ok()) return at("neither a diode file nor a whole span", span.status());
  return Inspector(options, print).span(*span);
}

}  // namespace weir
