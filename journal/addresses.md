# Where an office node's peers are

An address came from the settings or from a command, whichever was later. A node worked that out from a note of its own and the wording of the audit trail, and a restored node guessed wrongly both ways.

| Option | Verdict |
|---|---|
| The settings alone | `weir node add` and `replace` would need an edit on every machine |
| The directory alone | A majority that has moved cannot meet to record it |
| Try both addresses | A machine that was left may answer under the name, and count in a quorum |
| A command lists the addresses that it overrules, and nodes keep no note | A site could not move back to its former addresses by its settings |
| **That list, and the note only for such a move back** | Chosen |

A running node reads its settings again, but takes a new address only for a peer that is down. Otherwise handing out the new folders before a move would split the office.

A site id and one shared set of revocations were considered for the known issues on access. They remove none: in each, every record is put back, and an id would be too.
