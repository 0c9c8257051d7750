# Marks without a history

**Problem.** Marks of 0.2.0 and earlier name a position, and no history. They gave another answer at the other site after a lineage break, and at a plant that had been
resumed with its memory. They could gain rows that had expired where they were taken. Invoices keep them, so they cannot simply be dropped.

| Option | |
|---|---|
| Tell the histories apart by the mark's time | Release 0.3.0 did. It misses a resumed plant, whose clock resumes too, and refuses a sound mark that waited for an election |
| Refuse them all | Right, but nearly all are of an office that has never seen a fork |
| **Take one where the site knows of one history, and convert the rest on their user's word** | Chosen |

A plant cannot know that it has been resumed, so it refuses them all. An office sees a fork, and takes those from before the parting. The check by time stays there, as a further reason to refuse.

A converted mark keeps the old hash of what had expired, and says at which site it was converted. Only there may that hash count as the site's own. Turning it into today's two positions
was considered: it needs the store's help at the conversion, and a third kind of value for 0.1.0, which noted nothing.

**What is left.** A plant's mark of a history that the office never received is the same text as a mark of the history that it did. The office reads it as the latter.

**The catalog.** A mark that names none could have meant the catalog in force. Its answers would then change with each import, so it means the empty one, and can be paired with a version.
