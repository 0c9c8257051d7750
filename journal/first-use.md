# Using it from the manual

The demo, the package under TLS, resend, export, a restored plant, backup, node moves, key rotation,
a CSV load and an invoice were each typed from the docs, with a beginner's mistakes.

## A restored plant undid corrections

After a restore and `new-lineage`, the audit table showed each old event twice. The new lineage had
begun "after its position 0", though the histories parted near 320: it must begin where a sealed
span does, and the office only knows that for the edges of its files, which compaction had merged.
So up to 512 seals of shared history came again, last in write order. A value corrected after the
backup went from 110 back to 100, and a deleted sample returned. The simulator missed it because it
stops comparing reads with its model once a chain has a break.

| Option | Verdict |
|---|---|
| Begin at the last seal before the parting | Spans do not list the seals inside them, and up to a minute would still repeat |
| Work out the shared part when reading, from each lineage's epochs | No format change, but a lineage that begins in mid-epoch does not know that epoch |
| Record the shared position in the break, and hide rows and notes up to it | Chosen. Reads already hide by position, for deletions and marks |

The position is the greatest over all earlier lineages, since the same backup may be restored twice.
The break record gained a field before any release, so its two golden files were written again.

The tick that was unclosed at the backup [needed more](office-replicas.md#what-a-restored-plant-repeats).
The repeated part must still cross the diode before the chain goes on.
Everything counted as new after more elections than a manifest listed, which was 16. It now lists 256,
and past that `new-lineage` says what it would risk and needs `--force`.

## Warnings that hid a wrong default

| The manual said | What could happen | Now |
|---|---|---|
| "Weir removes every file" in the landing folder | A diode that also carries other programs' files lost them, after 10 s | Only files that are named or begin as Weir's are taken |
| `--update` writes the site "from these options" | Adding a host without repeating the rest dropped the landing folder and budget, and reset `node.data` | It refuses, and names the line |
| nothing | `--url o1:8086` sent the token without TLS | A URL needs its scheme |
