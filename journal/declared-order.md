# The operator declares the order of two histories

## The problem

Where two histories of a plant wrote one sample, the later write must win. Release 0.4.1 worked out which that was from both plants' wall clocks, each replica's own clock,
the pace at which files arrived, and a vote among the replicas. Each rule had been added for one case that a test had found, and three cases stayed wrong:
a slow clock with files that came as a pile, a clock that was slow by less than the backup's age, and an old clock that had jumped ahead.

Those cannot be mended. A restored plant with a slow clock sends the same bytes at the same moments as a copy that ran earlier, and whose files were held up.
The person who gives the ruling knows which it was, or can ask the substation.

## The choice

`new-lineage` takes `--order after`, `beside` or `before`, and refuses without it. A replica now works out only the seam of a history that began after the other, from hashes and elections.
The directory's leader widens that seam for `beside`. `before` is a dismissal and then an admission, as late files were before.

| Option | Verdict |
|---|---|
| Take a plain `new-lineage` to mean `after`, and refuse only where the clocks object | Rejected. Scripts would go on working, but a clone with a wrong clock would undo corrections with no conflict listed. The default would still rest on clocks |
| Take it to mean `beside` | Rejected. No write is lost unlisted, but after every ordinary restore all corrections until the ruling would lose |
| Ask only if the two histories wrote the same sample | Rejected. That takes reading both histories since the parting, before the ruling, and the new one's spans may not have come. The tick that was open at the backup is in both anyway |
| List the histories by name, oldest first | Only `--follow` was kept of it, for three histories. With two, names would force each script to parse a refusal |
| Always ask at a fork, and never at a gap | Chosen |

None of the rejected options was built.

**Stamps are still compared, but only to refuse.** An operator who knows of a restore says `after`, but the chain may have the restored plant already, with the old plant's late files as the other history.
So if the other's newest file is stamped before the chain's last write, the ruling names the risk `late-files`. A plant that was reverted with its clock now needs that acceptance too.

**`--until` keeps a late ruling from widening the seam.** Without it, all that the surviving plant saved until the ruling loses. Its time is compared only with that plant's own stamps.
It is stored in the field that 0.4.1 used for its estimate, so the store did not change, and older rulings read as they did.

**A seam ends at the newest head that was heard,** so `beside` names the risk `unheard-writes` until that head reaches the declared time ([the bug](bugs/forks/beside-let-unheard-writes-win.md)). That too only refuses.

**Admissions** list the runs of different histories by their stamps. That is a draft: the refusal shows the order and says which wins, and `--only` gives another.

## What it gains

The replicas' code lost about 200 lines, with its dating, the vote, and the state that each head kept of its files' pace. The command gained as many, for parsing, naming histories and its refusals. A ruling no longer waits for up to a minute to see whether files keep pace.
The three wrong cases now have tests that pass.

The simulator's operator declares what happened, and gives `--until` if the plants' clocks are right. Its checks are unchanged, and 900 worlds of forks passed.
A planted bug that ignores `--until` fails 15 of 30 seeds of the story `late_ruling`, and one that ignores `beside` fails 5 of 200.

## What is left

Arrival still chooses which history a refusal calls the chain's, if both continue what is shown, and which is the other if there are three. The operator sees both and can overrule both.

Spans still move between a store and a pool, and `ForkWatch` still works out from heads whose each span is. The next step is one set of spans for each source, named by hash, and a pure function from spans and rulings to the shown history.
It should follow the change to one stream between nodes, which removes the pool's own copying. In order:

1. Keep each span's proof with the span. The epoch and head in it are now remembered only in memory, and `fork_watch_headless.cc` guesses them afterward. That also ends the needless `third-history` for ticks between two gaps.
2. Let a ruling list its tips, and derive `retired_epochs`, `set_aside` and a head's flags from those.
3. Let eras link to pooled files, so that nothing moves.
