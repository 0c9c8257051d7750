#include "sim/crossing.h"

#include "sim/wiretap.h"

namespace weir::sim {
namespace {

constexpr const char* kFolder = "/outbox";
constexpr Duration kPumpInterval = 40ms;

}  // namespace

class Crossing::Mount final : public Outbox {
 public:
  Mount(Crossing& crossing, const std::string& node, std::function<void()> crash)
      : crossing_(crossing),
        node_(node),
        crash_(std::move(crash)),
        folder_(folder_outbox(crossing.volume_, kFolder,
                              fmt::format("{}/.staging-{}", kFolder, node))) {}

  Status prepare() override { return mounted() ? folder_->prepare() : gone(); }
  Status remove(const std::string& name) override {
    return mounted() ? folder_->remove(name) : gone();
  }
  Result<std::vector<std::string>> waiting() override {
    return mounted() ? folder_->waiting() : gone();
  }

  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    if (!mounted()) return gone();
    if (crossing_.unplugged_.contains(node_)) return ok();
    Run& run = crossing_.run_;
    fake::Disk& volume = crossing_.volume_;
    if (std::exchange(crossing_.crash_next_writer_, false)) {
      run.note("{}: dies in mid-file", node_);
      run.at(run.now(), crash_);
      volume.faults.changes_until_frozen = run.below(4 + pieces.size());
    }
    Status status = folder_->put(name, pieces);
    volume.faults.changes_until_frozen.reset();
    volume.thaw();
    if (status.ok() && !crossing_.names_used_.insert(name).second) {
      run.require(violation("P8: the file name {} was used twice", name));
    }
    return status;
  }

 private:
  bool mounted() const { return !crossing_.unmounted_.contains(node_); }
  static Status gone() { return io_error("the outbox is not mounted"); }

  Crossing& crossing_;
  std::string node_;
  std::function<void()> crash_;
  std::unique_ptr<Outbox> folder_;
};

Crossing::Crossing(Run& run, Deliver deliver, bool is_spare)
    : run_(run),
      deliver_(std::move(deliver)),
      volume_(run),
      diode_({.seed = run.random()}),
      never_deletes_(run.chance(0.05)) {
  WEIR_CHECK(volume_.make_folder(kFolder).ok());
  pump();
  if (run.two_diodes && !is_spare) spare_ = std::make_unique<Crossing>(run, deliver_, true);
}

std::shared_ptr<Outbox> Crossing::mount(const std::string& node, std::function<void()> crash) {
  nodes_.push_back(node);
  return std::make_shared<Mount>(*this, node, std::move(crash));
}

void Crossing::pump() {
  run_.at(run_.now() + kPumpInterval, [this] { pump(); });
  if (run_.now() - scanned_at_ >= from_seconds(diode_.faults().scan_s)) {
    scanned_at_ = run_.now();
    const std::vector<std::string> names = volume_.list(kFolder).value();
    for (const std::string& name : names) {
      if (name.starts_with('.') || !diode_.takes() || !names_taken_.insert(name).second) continue;
      const std::string path = fmt::format("{}/{}", kFolder, name);
      std::string bytes = read_file(volume_, path).value();
      inspect_file(run_, bytes);
      diode_.take(DiodeFile::of(name, std::move(bytes)), run_.now());
      if (!never_deletes_) WEIR_CHECK(volume_.remove(path).ok());
    }
  }
  for (const DiodeFile& file : diode_.deliver(run_.now())) deliver_(file.name, file.bytes());
}

void Crossing::unplug() {
  unplugged_.insert(nodes_.begin(), nodes_.end());
  if (spare_) spare_->unplugged_ = unplugged_;
}

void Crossing::plug_in() {
  unplugged_.clear();
  if (spare_) spare_->unplugged_.clear();
}

void Crossing::spare_writers() {
  crash_next_writer_ = false;
  if (spare_) spare_->crash_next_writer_ = false;
}

void Crossing::strike() { (spare_ && run_.chance(0.5) ? *spare_ : *this).strike_own(); }

void Crossing::strike_own() {
  const auto inflict = [&](const char* fault) {
    run_.note("link of {}: {}", nodes_.front(), fault);
    run_.mark(fault);
  };
  switch (run_.below(12)) {
    case 0:
      inflict("crash in mid-file");
      crash_next_writer_ = true;
      return;
    case 1:
      inflict("unmounted outbox");
      unmounted_.insert(run_.pick(nodes_));
      return;
    case 2:
      inflict("full outbox");
      volume_.faults.capacity_bytes = volume_.used_bytes() + run_.below(1000);
      return;
    case 3:
      inflict("replay");
      return diode_.replay(1 + run_.below(30), run_.now());
    case 4:
      inflict("blackhole");
      return set_own_mode(DiodeMode::blackhole);
    case 5:
      inflict("stall");
      return set_own_mode(DiodeMode::stall);
    case 6:
      inflict("queue");
      return set_own_mode(DiodeMode::queue);
    case 7:
    case 8: {
      inflict("loss, damage and delay");
      DiodeFaults faults = diode_.faults();
      strike_diode(faults);
      return diode_.set_faults(faults, run_.now());
    }
    default:
      return heal_own(0);
  }
}

void Crossing::strike_diode(DiodeFaults& faults) {
  const auto maybe = [&](double value) { return run_.chance(0.4) ? value : 0; };
  faults.drop = maybe(0.3);
  faults.burst = 1 + maybe(4);
  faults.truncate = maybe(0.2);
  faults.corrupt = maybe(0.2);
  faults.duplicate = maybe(0.3);
  faults.reorder = maybe(0.3);
  faults.delay_ms = maybe(1500);
  faults.mbit = maybe(0.1);
  faults.files_per_s = maybe(3);
  faults.scan_s = maybe(1);
  faults.queue_mb = 0.01 + maybe(100);
  faults.file_mb = run_.chance(0.1) ? 0.001 : 0;
  faults.rename = run_.chance(0.5);
}

void Crossing::set_mode(DiodeMode mode) {
  set_own_mode(mode);
  if (spare_) spare_->set_own_mode(mode);
}

void Crossing::set_own_mode(DiodeMode mode) {
  DiodeFaults faults = diode_.faults();
  faults.mode = mode;
  diode_.set_faults(faults, run_.now());
}

void Crossing::heal(double drop) {
  heal_own(drop);
  if (!spare_) return;
  spare_->heal_own(drop);
  if (run_.chance(0.3)) return;
  run_.mark("one of two diodes stays dead");
  Crossing& dead = run_.chance(0.5) ? *this : *spare_;
  dead.set_own_mode(run_.chance(0.5) ? DiodeMode::blackhole : DiodeMode::stall);
}

void Crossing::heal_own(double drop) {
  run_.note("link of {}: mends", nodes_.front());
  unmounted_.clear();
  volume_.faults = {};
  diode_.set_faults({.seed = diode_.faults().seed, .drop = drop, .burst = 2}, run_.now());
  when_healed_ = diode_.stats();
}

double Crossing::loss_since_healed() const {
  if (spare_ && diode_.faults().mode != DiodeMode::pass) return spare_->loss_since_healed();
  const DiodeStats now = diode_.stats();
  return static_cast<double>(now.files_lost - when_healed_.files_lost) /
         static_cast<double>(std::max<uint64_t>(now.files_in - when_healed_.files_in, 1));
}

}  // namespace weir::sim
