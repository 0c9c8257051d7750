// What the series ids of an Era's lineage stand for.
#include <algorithm>

#include "store/write/era.h"

namespace weir::storage {

std::shared_ptr<const IdMap> Era::ids() const {
  if (!shared_ids_) shared_ids_ = std::make_shared<IdMap>(ids_);
  return shared_ids_;
}

std::shared_ptr<const IdMap> Era::sure_ids() const {
  if (origin_.value > 0 && !shared_sure_ids_) shared_sure_ids_ = std::make_shared<IdMap>(sure_ids_);
  return shared_sure_ids_;
}

std::shared_ptr<const std::vector<FirstUse>> Era::first_uses() const {
  if (!shared_first_uses_)
    shared_first_uses_ = std::make_shared<std::vector<FirstUse>>(first_uses_);
  return shared_first_uses_;
}

// Before its names are learned. Those that are sure already have their first uses.
void Era::learn_first_uses(const Ledger& ledger) {
  std::ranges::copy_if(ledger.first_uses, std::back_inserter(first_uses_),
                       [&](const FirstUse& use) { return !sure_ids_.to_store(use.id); });
  std::erase_if(first_uses_,
                [&](const FirstUse& use) { return use.within.last <= ledger.floor.position(); });
  shared_first_uses_.reset();
}

// No span is applied before the ids that it uses are sure. So if `user` is the first to show this
// one, nothing up to `applied` has used it.
void Era::make_sure_of(SeriesId id, const SpanHeader* user) {
  const std::optional<SeriesId> store_id = ids_.to_store(id);
  if (origin_.value == 0 || !store_id || sure_ids_.to_store(id) == store_id) return;
  sure_ids_.add(id, *store_id);
  shared_sure_ids_.reset();
  if (user == nullptr || id >= user->series_before) return;
  first_uses_.push_back({id, {applied_.position(), user->last.position}});
  shared_first_uses_.reset();
}

void Era::bear_out(Entry& entry) {
  for (const auto& [first, last] : std::exchange(entry.bears_out, {})) {
    for (SeriesId id = first; id <= last; ++id) make_sure_of(id, &entry.stored.header());
  }
}

// Spans that meet agree on their hash there. So all in a run from `applied` are of this history.
void Era::bear_out_by_the_run_from(Entries::iterator next) {
  for (Position end = applied_.position();
       next != entries_.end() && next->second.stored.range().after <= end; end = (next++)->first) {
    bear_out(next->second);
  }
}

void Era::presume(SeriesId id, const SeriesView& name) {
  if (ids_.to_store(id)) return;
  const SeriesId store_id = catalog_->add(name);
  if (!ids_.to_lineage(store_id)) ids_.add(id, store_id);
  shared_ids_.reset();
}

// `count` series were registered before a span that the era is about to apply.
void Era::admit_early_names(SeriesId count) {
  if (!early_) return;
  for (SeriesId id = early_->admitted; id < std::min(count, early_->ids.end()); ++id) {
    if (const auto early = early_->ids.to_store(id)) presume(id, early_->catalog.name(*early));
  }
  early_->admitted = std::max(early_->admitted, count);
}

void Era::presume_names(Arrival& arrival) {
  if (origin_.value == 0) return;
  // A series that is registered after `applied` enters the catalog only with the span that does
  // so, which is applied before any that uses it.
  const SeriesId registered = early_ ? early_->admitted : applied_.series;
  std::erase_if(arrival.names, [&](const NamedSeries& named) {
    return !early_ && named.id >= registered && named.id < arrival.stored.header().series_before;
  });
  for (const auto& [id, name] : arrival.names) {
    if (id < registered) {
      presume(id, SeriesView::of(name));
    } else if (early_ && !early_->ids.to_store(id)) {
      early_->ids.add(id, early_->catalog.add(SeriesView::of(name)));
    }
  }
  const auto is_presumed = [&](const NamedSeries& named) {
    const bool is_early = early_ && named.id >= registered && !ids_.to_store(named.id);
    return is_early ? KnownNames{early_->catalog, early_->ids}.has(named)
                    : KnownNames{*catalog_, ids_}.has(named);
  };
  // The span that registers an id has the last word, whatever is presumed by then.
  std::erase_if(arrival.names, [&](const NamedSeries& named) {
    if (named.id >= arrival.stored.header().series_before || !is_presumed(named)) return false;
    auto& runs = arrival.bears_out;
    if (runs.empty() || runs.back().second + 1 != named.id) runs.emplace_back(named.id, named.id);
    runs.back().second = named.id;
    return true;
  });
  arrival.names.shrink_to_fit();
  name_by_forerunner(arrival.unnamed);
}

// If this era begins within the shared history, any other id is registered here, and so named anew
// before it is read. Otherwise only those count that were registered by the end of that history.
std::optional<SeriesId> Era::shared_id(SeriesId id) const {
  const auto& [earlier, shared, shared_series, resumed_hash, runs] = forerunner_;
  // An era that is still being copied may learn its lineage only after this one has begun.
  if (earlier == nullptr || earlier->lineage_ != given_lineage_) return std::nullopt;
  SeriesId count = earlier->applied_.series;
  if (shared_series) {
    count = *shared_series;
  } else if (origin_ > shared && earlier->applied_.position() > shared) {
    const auto next = earlier->entries_.upper_bound(shared);
    const bool is_known = earlier->floor_.position() <= shared && next != earlier->entries_.end();
    count = is_known ? next->second.stored.header().series_before : 0;
  } else if (earlier->applied_.position() == earlier->origin_ &&
             earlier->forerunner_.shared_through == Position{UINT64_MAX}) {
    return earlier->inherited_id(id);  // it lies between two gaps, and has applied nothing
  }
  if (id >= count) return std::nullopt;
  const std::optional<SeriesId> own = earlier->ids_.to_store(id);
  return own ? own : earlier->inherited_id(id);
}

// A run may have made a name up. An earlier one is then the likelier to have the true one.
std::optional<SeriesId> Era::inherited_id(SeriesId id) const {
  std::optional<SeriesId> found = shared_id(id);
  if (found || forerunner_.runs.empty() || !knows_all_it_can_inherit()) return found;
  for (const Era* run : forerunner_.runs) {
    if (!found) found = run->ids_.to_store(id);
  }
  return found;
}

void Era::name_by_forerunner(std::vector<SeriesId>& unnamed) {
  std::erase_if(unnamed, [&](SeriesId id) {
    if (sure_ids_.to_store(id)) return true;
    const std::optional<SeriesId> store_id = inherited_id(id);
    if (store_id && !ids_.to_store(id) && !ids_.to_lineage(*store_id)) {
      ids_.add(id, *store_id);
      shared_ids_.reset();
    }
    if (!store_id || ids_.to_store(id) != store_id) return false;
    make_sure_of(id);
    return true;
  });
}

bool Era::knows_all_it_can_inherit() const {
  const Era* earlier = forerunner_.era;
  return std::ranges::all_of(forerunner_.runs, &Era::complete) &&
         (earlier == nullptr || (earlier->complete() && earlier->knows_all_it_can_inherit()));
}

// No span that could name them will join an admitted run. Its end keeps the made-up names apart
// from those of other runs, whose histories may number their series differently.
void Era::name_for_next_span(std::vector<SeriesId>& unnamed) {
  name_by_forerunner(unnamed);
  if (!forerunner_.shared_series || !end_ || !knows_all_it_can_inherit()) return;
  std::vector<NamedSeries> names;
  for (const SeriesId id : std::exchange(unnamed, {}))
    names.push_back({id, {"", fmt::format("unnamed:{}@{}", id, *end_), "v"}});
  learn_names(names, &entries_.upper_bound(applied_.position())->second.stored.header());
}

void Era::retry_names() {
  const auto next = entries_.upper_bound(applied_.position());
  if (next == entries_.end() || next->second.unnamed.empty()) return;
  name_for_next_span(next->second.unnamed);
  if (next->second.unnamed.empty()) advance();
}

// After a skipped gap a name may only have been presumed, and readers do not rely on the count.
bool Era::repeats_a_name(const std::vector<NamedSeries>& names) const {
  return origin_.value == 0 && std::ranges::any_of(names, [&](const NamedSeries& named) {
           const SeriesView view = SeriesView::of(named.name);
           const std::optional<SeriesId> store_id =
               catalog_->has_name(named.id, view) ? named.id : catalog_->find(view);
           return store_id && ids_.to_lineage(*store_id).value_or(named.id) != named.id;
         });
}

void Era::learn_names(const std::vector<NamedSeries>& names, const SpanHeader* user) {
  for (const auto& [id, name] : names) {
    if (origin_.value == 0 && ids_.to_store(id)) continue;
    // A plant's catalog has the name already, and comparing is far cheaper than finding.
    const SeriesView view = SeriesView::of(name);
    const SeriesId store_id = catalog_->has_name(id, view) ? id : catalog_->add(view);
    if (ids_.to_store(id) != store_id || ids_.to_lineage(store_id) != id) {
      if (ids_.to_store(id)) ++rewrites_;
      ids_.add(id, store_id);
      shared_ids_.reset();
    }
    make_sure_of(id, user);
  }
}

}  // namespace weir::storage
