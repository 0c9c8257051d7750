# Rulings deleted what waited behind a gap

**Found by** an independent test of the operator's tools. A chain was halted at a gap when its plant was restored. `new-lineage`
named no risk, and 72 of 72 samples that only the office had were gone. `dismiss-fork` did the same to the history that it kept.

**Cause.** Both rulings dropped all held spans, because some might be the rival's. A failed pull from one peer did too.

**Fix.**

- `new-lineage` is refused while any replica holds something behind a gap, and says how to keep it.
- If a held span has one of the rival's landmarks, both histories share the gap. The forked chain then takes sealed spans up to there, and the refusal gives a resend code.
- Otherwise `--accept old-gap` gives up the gap first. Held live spans now follow the files into the next era.
- `dismiss-fork` keeps what is held. So that this is not the rival's, a replica refuses packets for up to 2 s until a manifest has shown their epoch to be its own.
- A pull that fails drops nothing. It tells a conflict of applied histories from one of held spans by itself.

**Rejected.** Ending the old lineage at the last held span would need one command only. But replicas hold different spans, live ones only in
memory, and the parting would have to be placed among spans that nobody has applied.

**Cost.** Such a ruling takes two steps. A script that rules on a lossy link may need `--accept held-data`.

**The last unsealed minute** behind a gap at first needed `held-data` too, because its live spans name only the series that they register. An era now takes the names of the one before it.
So `old-gap` goes on at the nearest held span of either kind, and the era's first file is the rest of that seal. A tick that uses a series from inside the gap has no name anywhere, and cannot be kept.

**Tests.** `HeldData.*` in `src/office/lineage/held_data_test.cc`.
