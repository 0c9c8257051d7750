# Tagged records

## The problem

Every record was its struct's fields, packed in order. Adding one field to the directory took a frozen copy of each struct that contained it: nine of them by
release 0.3.0. Peer messages had the same encoding, so two releases could not talk, and a whole site had to stop for an upgrade. Most planned work adds a field.

## Options

| Option | Judgement |
|---|---|
| `.proto` files and libprotobuf | Not built. Each struct would exist twice, with conversions, and the logic uses `Position`, `Duration` and maps directly |
| protozero under the present reflection, with a list of tags in each struct | Not built. It survives reordering, but the list is a second thing to keep in step, in every message |
| The same, with a field's place as its number | Chosen. No struct had to change. The price is the rule "append only", which packed records had too, and which the golden files check |

Three smaller choices:

- **A missing field is zero, not its initializer.** Leaving out fields that equal their initializers would be smaller, but then changing a default would change what stored
  records mean. Writing every field would allow initializers, at two bytes for each zero.
- **A field that may not be ignored has a number above 1000,** and is written only when set. So an earlier release refuses just the records that use it. A version number
  for the whole record would refuse them all.
- **Packed records are read into today's struct,** which says how many fields it had, so no more copies are frozen. Writing such a struct packed does not compile.
  Without that, a hash or a spool would silently have left the new field out.

The frames that `weir query` reads stay packed, since that command is often of another release than the office.

## Cost

1b5ef562 against 44f820ba, alternately on a quiet machine of 32 cores. Each cell has three runs.

| | Packed | Tagged |
|---|---|---|
| Plant, CPU-ns a sample (`bench/cost.py --seconds 25`) | 1665, 1713, 1705 | 1673, 1708, 1649 |
| Office | 959, 1009, 974 | 982, 963, 969 |
| Link, Mbit/s | 316, 315, 314 | 315, 315, 314 |
| A small query, CPU-ms (`bench/small_query.py`) | 1.00, 1.05, 1.03 | 0.87, 1.03, 0.83 |

No difference shows. I had expected the manifest's labels to need a packed form, and the nested messages' moves to show in appends. Neither does. Small stored records grow:
the example ledger from 55 bytes to 94, and a break from 36 to 46.

## What it uncovered

Records of another size gave the seeded tests other courses, and three failed. On the old code, two of them already failed on 2 and 5 of 40 seeds.

- One storm struck three fixed nodes, though a full disk could move the chain to a fourth.
- Another test needed one chain to have a spare packet.
- One course showed a real stall. Each unanswered delivery doubled the forwarder's wait, up to two minutes, and a replica at its gate waited for that queue. My first guess was
  that the replica was giving way as a third copy, and a trace showed that it was not. Silence now lengthens the wait only to 10 s.
- The third test rested on replicas forgetting a rival history at a restart, which some courses do and some do not.
