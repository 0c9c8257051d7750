# A burst of live data lost its own echoes

**Found by** running `BadDiode.ABurstJustAfterASlowSpellHoldsNoRepeatsBack` at other phases. It had passed with 6.9 s of its 7 s. In 300 runs, with three seeds and slow spells of 15 to 28 s, over half took longer, and up to 12.6 s.

**Cause.** The echoes of a burst's spans fall due in consecutive files. On a short link the first used up the credit, and the others were dropped, at each age alike. A lost span then waited for the hiccup carousel.

**Fix.** A shard's first echo waits for room, for up to 62 files, and goes before the further echoes of other shards. During a backlog there is now one echo if the plan has room for only one, so that it is still the late one.

The same case then took at most 6.0 s in 100 runs. With another of the burst's three files lost, it took up to 8.1 s. That is the time that three such spans need of the echoes' share, while the sender still plans for the slow link.

**What failed on the way.** Letting every missed echo wait, oldest first, left 12.8 s: the burst's first span had its second echo before the last had any.

**Cost.** The echoes keep to the same share of the link. The sender holds live spans for 62 files, not 31.

**Test.** The same one, now with twenty phases.
