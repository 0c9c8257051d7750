# Keeping every history

**Problem.** A store had room for one future. When two histories claimed a source, each replica guessed whose spans it held: by what it had heard first, by its held spans,
by a refusal, or by its peers, in one case by comparing their wall clocks. A wrong guess deleted what could be the only copy. Six known bugs came from that, and the operator faced
eight names for `--accept`, three of which deleted or mixed data. Once the simulator counted every received tick, 7 of the first 400 seeds with forks lost some.

**Choice.** Keep the tree, and let a ruling choose a path. Spans that have no place in the store go to a pool, named by their hashes. Signed heads are kept, exchanged and backed up.
A span belongs to a history if hashes lead from it to a boundary that this history's plant has signed. See `docs/internals/office.md`.

## What was weighed

None of the rejected options was built.

| Option | Why not |
|---|---|
| Put all held spans in the pool, and let the store have only what is applied | Every catch-up would link each file twice and verify it twice. Closing a gap touches no file today |
| A whole store for each history | A span must then be given an owner on its way in, which is the guess that had to go |
| One head for each epoch | A plant that is resumed with its memory keeps its epoch, and its head would overwrite the old one. So heads are joined only by a hash, and there is one for each run |
| Go on applying the old history during a fork | A ruling needs the replicas at one position, and `complete_through` would pass writes that the other plant has saved |
| End the old history after its last held run, and treat its gaps as gaps before a break | The parting would have to be found among spans that are not applied. Applying them first, in a step of the same command, reuses the code that finds it now |
| Key the solver by fingerprint, so that one serves all histories | Its kept files, wants and window are all by position. A second solver for other histories left the busy path as it was |
| Let a full pool evict | Turning the newcomer away loses nothing that had been stored, and its plant is the one that is being heard |

## Wrong turns

- The chain's own packets were first meant to go to the second solver during a fork. A span whose shards came partly before the fork would then never have been finished. The chain's solver now goes on, and only its finished spans are diverted.
- A boundary that an earlier lineage lacked was taken to show a fork after a gap was given up. It also matched the followed plant while that was still behind the old history's end. It now counts only up to what is applied.
- A ruling once gave up a gap that the pool could fill, because the store had turned the span down for a moment. The ruling now waits while a pooled span is next in line.
- A plant's row checksum was compared with any applied seal of the same range. A resumed plant can close such a seal with other rows, and so condemned the only sound copy. The plant must now name a boundary of the store's at or after that seal.
- A sealed span left the pool as soon as the store held it. It could then be evicted, or be lost as it was moved back. It now stays until it is applied.
- A dismissal kept every head that did not contradict the chosen one, though two of those could contradict each other. The fork then came back for ever.
- A head once took over boundaries that were only likely to be its own: those of a packet whose manifest was lost, and all those of a head that had parted at the same place. It could then hold two histories, and a break skipped saved writes. A head now has only what a hash or its own signature proves.

## Cost

While a chain is forked, or a dismissed plant still sends, the intake passes on every packet, since a range no longer says which span is meant. The office's network then carries that diode's full rate three times.
Each replica writes its heads every 5 s, and one file of live spans a second while it has a gap.

## What no design can tell

A plant that is resumed with its memory and fills a gap sends just what the real one could have sent. The office then shows a prefix of that one history, finds the fork where it meets the other, and keeps the other.
