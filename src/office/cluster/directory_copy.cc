#include "office/cluster/directory_copy.h"

#include <algorithm>

#include "base/log.h"
#include "office/cluster/access_ends.h"
#include "office/cluster/directory_file.h"
#include "office/cluster/growth.h"
#include "store/disk/spare_files.h"

namespace weir::office {
namespace {

constexpr std::string_view kChannel = "office-directory";
constexpr Duration kResendAfter = 500ms;
constexpr Duration kSaveAgainAfter = 1s;

}  // namespace

DirectoryCopy::DirectoryCopy(Environment environment, const OfficeOptions& options, Opened opened,
                             const Roster& roster, std::function<void()> changed)
    : environment_(environment),
      options_(options),
      roster_(roster),
      changed_(std::move(changed)),
      peers_(environment.runtime, environment.transport.self(), opened.directory),
      started_(environment.runtime.now()) {
  begin_with(std::move(opened));
  environment_.transport.listen(kChannel, [this](const NodeName& from, const std::string& message) {
    const auto received = tagged::decode<Directory>(message);
    if (!received.ok()) return;
    if (!unread_.ok()) offered_by_.insert(from);
    take(*received, peers_.kinship_with(from) == Kinship::parted ? Origin::rival : Origin::peer);
  });
}

void DirectoryCopy::begin_with(Opened opened) {
  kept_ = std::move(opened.kept);
  left_out_ = std::move(opened.left_out);
  unread_ = opened.unread;
  was_erased_ = opened.was_erased;
  note_ = std::move(opened.note);
  list_count_ = opened.directory.access.count_above_all();
  remembers_access_ = opened.directory.access.origin != 0;
  lacked_note_ = remembers_access_ && note_.access.origin == 0;
  newest_ = opened.directory;
  adopt(std::move(opened.directory));
  // The data folder and the access file may each have what the other lacks.
  if (directory_.version > 0 || !unread_.ok()) retry_at_ = started_;
}

void DirectoryCopy::mend_unread() {
  if (saving_) return;
  const auto has_told = [&](const NodeName& node) {
    const CopyReport* copy = peers_.of(node);
    return copy != nullptr && peers_.is_partner(node) && copy->pedigree.version > 0 &&
           copy->pedigree.version <= newest_.version &&
           (offered_by_.contains(node) || copy->access_digest == newest_.access.digest());
  };
  if (is_quorum(has_told)) {
    log::warning("{}. Its contents have come from the other nodes", message_of(unread_));
    unread_ = ok();
    must_save_ = true;
    return save_next();
  }
  if (environment_.runtime.now() < retry_at_) return;
  saving_ = true;
  environment_.runtime.offload(
      "office-directory", [this] { return open(environment_, options_); },
      [this](Result<Opened> opened) {
        saving_ = false;
        retry_at_ = environment_.runtime.now() + kSaveAgainAfter;
        if (!opened.ok() || !opened->unread.ok()) return;
        begin_with(*std::move(opened));
        changed_();
      });
}

void DirectoryCopy::note_board(const board::Board& found) {
  office_ = found.roster->office;
  if (found.is_founded()) keepers_ = found.keepers();
  peers_.join(office_);
}

void DirectoryCopy::note_settled(const board::Board& settled, const Directory& agreed) {
  note_board(settled);
  if (agreed.version == 0) return;  // the settings of the node that has founded it
  has_followed_ = true;
  // Only a directory tells whether the machine's note is of this office.
  if (newest_.version == 0) follow(agreed);
  is_recorded_ = is_recorded_ || !unrecorded_access(newest_, agreed);
}

void DirectoryCopy::take(const Directory& directory, Origin origin) {
  const Kinship kinship = kinship_of(directory, newest_);
  if (kinship == Kinship::foreign) return;
  // Two restores may have made different things of one backup.
  const auto is_twin = [&] {
    Directory twin = directory;
    twin.merge_access(newest_.access);
    return tagged::encode(twin) != tagged::encode(newest_);
  };
  const bool newer =
      kinship == Kinship::kin && origin != Origin::rival &&
      (directory.version > newest_.version ||
       (directory.version == newest_.version && origin == Origin::board && is_twin()));
  must_adopt_ |= newer;
  Access known = newest_.access;
  // A node on an empty disk has only its machine's note, which may be from another office. It
  // counts all the same if this node has seen the office founded, with no directory anywhere.
  if (newer && newest_.version == 0 &&
      (note_.kind_for(directory, options_.seed) != AccessNote::Kind::own ||
       known.origin == Access::kSharedOrigin)) {
    known = current_ && directory.audit.empty() ? Access{0, known.tokens, known.keys} : Access{};
  } else if (newer && newest_.version == 0 && known.list_count() > 0) {
    known = AccessNote{known}.own_access_for(directory);
  }
  if (newer) newest_ = directory;
  newest_.merge_access(newer ? known : directory.access);
  if (!newer && newest_.access.digest() == known.digest()) return;
  must_save_ = true;
  save_next();
}

void DirectoryCopy::save_next() {
  if (!must_save_ || !unread_.ok() || std::exchange(saving_, true)) return;
  must_save_ = false;
  retry_at_.reset();
  if (!kept_ || kept_is_settled_) newest_.merge_access(unnoted_ends(newest_));
  struct Outcome {
    Directory directory;
    Status access_saved;
    Status saved;
    bool withheld_note = false;
    bool settled_kept = false;
    bool is_new = false;
  };
  environment_.runtime.offload(
      "office-directory",
      [this,
       outcome = Outcome{.directory = newest_,
                         .settled_kept = kept_is_settled_,
                         .is_new = std::exchange(must_adopt_, false)},
       awaits_kept = kept_ && !kept_is_settled_, current = current_]() mutable {
        FileSystem& fs = environment_.fs;
        const Access& access = outcome.directory.access;
        // The data folder may be another office's, and then the note is still needed.
        const auto has_other_note = [&] {
          const Result<AccessNote> note = AccessNote::load(fs, options_);
          return note.ok() &&
                 note->kind_for(outcome.directory, options_.seed) != AccessNote::Kind::own;
        };
        outcome.withheld_note = awaits_kept || (!current && has_other_note());
        const auto own = outcome.directory.nodes.find(environment_.transport.self());
        const bool is_leaving = own != outcome.directory.nodes.end() && own->second.draining;
        if (!outcome.withheld_note)
          outcome.access_saved = AccessNote::save(fs, options_, access, is_leaving);
        outcome.saved = storage::publish_with_spares(fs, path_in(options_.data_folder),
                                                     frame_directory(outcome.directory));
        if (outcome.saved.ok() && outcome.settled_kept) {
          outcome.saved = save(fs, options_.data_folder, std::nullopt);
        }
        return std::move(outcome);
      },
      [this](Outcome outcome) {
        saving_ = false;
        if (!outcome.saved.ok() && !unsaved_) {
          log::error("saving the directory: {}", message_of(outcome.saved));
        }
        unsaved_ = !outcome.saved.ok();
        access_saved_ = outcome.access_saved;
        note_is_withheld_ = outcome.withheld_note;
        if (outcome.settled_kept) {
          kept_.reset();
          kept_is_settled_ = unsaved_;
          remembers_access_ = true;
        }
        if (unsaved_ || !access_saved_.ok()) {
          retry_at_ = environment_.runtime.now() + kSaveAgainAfter;
        }
        // A revoked token must stop working even on a full disk.
        if (outcome.is_new || outcome.directory.version > directory_.version ||
            outcome.directory.access.digest() != access_digest_) {
          adopt(std::move(outcome.directory));
          changed_();
        }
        save_next();
      });
}

void DirectoryCopy::adopt(Directory directory) {
  directory_ = std::move(directory);
  peers_.adopt(directory_);
  access_digest_ = directory_.access.digest();
  grown_ = grown(directory_, options_.seed).value_or(std::nullopt);
  sent_at_.clear();
}

CopyReport DirectoryCopy::report() const {
  return {.pedigree = peers_.own(),
          .access_digest = access_digest_,
          .rivals = peers_.rivals(),
          .remembers_access = !stands_aside() && (remembers_access_ || is_recorded_),
          .stands_aside = stands_aside(),
          .has_unread_file = !unread_.ok(),
          .wall_ns = environment_.runtime.wall_ns(),
          .lacked_note = lacked_note_,
          .office = office_,
          .is_recorded = is_recorded_,
          .list_digest = directory_.access.list_digest(),
          .does_without_notes = does_without_notes_ && office_ == 0};
}

bool DirectoryCopy::hear(const NodeName& node, CopyReport copy) {
  const int64_t wall_ns = copy.wall_ns;
  peers_.record(node, std::move(copy));
  if (wall_ns != 0 && peers_.is_partner(node)) time_.hear(node, wall_ns);
  return !stands_aside() && peers_.is_partner(node);
}

bool DirectoryCopy::is_quorum(board::Counts counts) const {
  const std::vector<NodeName> members = intended().members();
  return 2 * std::ranges::count_if(members, counts) > std::ssize(members) ||
         board::is_majority(keepers_, counts);
}

Status DirectoryCopy::check_noted(uint64_t version) const {
  const auto lacks_it = [&](const NodeName& node) {
    const NodeReport* report = roster_.report_of(node);
    return report == nullptr || report->directory_version < version ||
           std::ranges::count(report->alarms, kAccessUnsaved, &Alarm::code) > 0;
  };
  if (!is_quorum(lacks_it)) return ok();
  std::vector<NodeName> lacking = directory_.members();
  std::erase_if(lacking, std::not_fn(lacks_it));
  return unavailable("{}. It waits for {}", message_of(unnoted_revocation()),
                     fmt::join(lacking, ", "));
}

bool DirectoryCopy::is_in_step(const NodeName& node) const {
  const CopyReport* copy = peers_.of(node);
  return node == environment_.transport.self() ||
         (copy != nullptr && peers_.is_partner(node) && copy->access_digest == access_digest_);
}

bool DirectoryCopy::is_in_step_since(Duration time) const {
  return !stands_aside() && is_quorum([&](const NodeName& node) {
    return is_in_step(node) && (node == environment_.transport.self() ||
                                roster_.age_of(node) <= environment_.runtime.now() - time);
  });
}

void DirectoryCopy::settle_keep_list() {
  if (!kept_ || kept_is_settled_) return;
  const bool is_of_the_note = kept_->names.empty();
  const auto copy_on = [&](const NodeName& node) {
    return peers_.kinship_with(node) == Kinship::kin ? peers_.of(node) : nullptr;
  };
  const auto remembers = [&](const NodeName& node) {
    const CopyReport* copy = copy_on(node);
    // The note of a node on an empty disk may have the same list as this one's. And so may one
    // that was left behind when the data was copied.
    return copy != nullptr && copy->remembers_access &&
           (!is_of_the_note || (copy->pedigree.version > 0 && !copy->lacked_note));
  };
  const auto may_remember = [&](const NodeName& node) {
    return node != environment_.transport.self() && (copy_on(node) == nullptr || remembers(node));
  };
  if (!is_quorum(remembers)) {
    const Access changes =
        is_of_the_note ? left_out_ : kept_->in_force(newest_.access, list_count_, options_.seed);
    // Nodes that were restored with this one may have decided before they heard it.
    const auto has_this_list = [&](const NodeName& node) {
      return copy_on(node) != nullptr && copy_on(node)->list_digest == changes.list_digest();
    };
    const bool peers_have_it = is_of_the_note
                                   ? note_.kind_for(newest_, options_.seed) == AccessNote::Kind::own
                                   : std::ranges::any_of(intended().members(), has_this_list);
    if (!peers_have_it && is_quorum(may_remember)) return;
    newest_.merge_access(changes);
    // Or the next change would take the number of a copy that is restored later without a list.
    newest_.version = std::max(newest_.version, kept_->version);
  }
  kept_is_settled_ = must_save_ = true;
  save_next();
}

// A restored copy keeps its lower version for as long as it can, so as to yield to a true one.
void DirectoryCopy::watch_rivals() {
  const Duration now = environment_.runtime.now();
  if (peers_.rivals().empty()) without_rivals_at_ = now;
  const bool has_listened = current_ || now - started_ >= Roster::kDownAfter;
  if (kept_ || !has_listened || newest_.version != directory_.version ||
      peers_.hears_of_later_copy() || !peers_.has_false_rival()) {
    return;
  }
  newest_.version = newest_.audit.back().position.value;
  must_save_ = true;
  save_next();
}

void DirectoryCopy::note_expiries() {
  if (!current_ || stands_aside()) return;
  const Access expiries = time_.expiries_of(newest_.access);
  if (expiries.tokens.empty()) return;
  newest_.merge_access(expiries);
  must_save_ = true;
  save_next();
}

bool DirectoryCopy::is_outvoted() const {
  const std::set<NodeName> rivals = peers_.rivals();
  return is_quorum([&](const NodeName& node) { return rivals.contains(node); });
}

// Branches that have parted still share their revocations.
bool DirectoryCopy::lacks_this_copy(const NodeName& node) const {
  const CopyReport* copy = peers_.of(node);
  if (directory_.version == 0 || kept_ || copy == nullptr) return false;
  const bool has_other_access = copy->access_digest != access_digest_;
  if (const std::optional<Kinship> kinship = peers_.kinship_with(node); kinship != Kinship::kin) {
    return kinship == Kinship::parted && has_other_access;
  }
  if (copy->pedigree.version == directory_.version) return has_other_access;
  return copy->pedigree.version < directory_.version && !is_outvoted();
}

void DirectoryCopy::tick() {
  if (!unread_.ok()) return mend_unread();
  current_ = !grown_ && (current_ || has_heard_enough());
  settle_keep_list();
  watch_rivals();
  note_expiries();
  if (current_ && std::exchange(note_is_withheld_, false)) retry_at_ = started_;
  const Duration now = environment_.runtime.now();
  if (is_lone_voter() && !kept_ && awaited_nodes().empty()) {
    Directory next = intended();
    next.audit.back().wall_ns = environment_.runtime.wall_ns();
    offer(next);
  }
  if (retry_at_ && now >= *retry_at_) {
    must_save_ = true;
    save_next();
  }
  tell_peers();
}

void DirectoryCopy::tell_peers() {
  const Duration now = environment_.runtime.now();
  for (const auto& [node, record] : directory_.nodes) {
    if (!lacks_this_copy(node)) continue;
    // Between running nodes, a board nearly always brings it first.
    const auto [sent, first] = sent_at_.try_emplace(node, now);
    const bool due =
        first ? !is_recorded_ || !peers_.of(node)->is_recorded : now - sent->second >= kResendAfter;
    if (!due) continue;
    sent->second = now;
    environment_.transport.send(node, kChannel, tagged::encode(directory_));
  }
}

}  // namespace weir::office
