# The sensor catalog

**Problem.** `trend` and billing guessed from a series' samples whether a silence was a death and a standstill a freeze, and showed the guess as true.
They now [take a declaration](declared-hold.md), or withhold the answer. An office has 560,000 series, so declarations need a home, and an invoice must
still reproduce after they have changed.

## Which rule wins

| Option | |
|---|---|
| The first that matches, as in retention | Rejected. The file lives in a spreadsheet, where sorting the rows would change bills. A hash of the content would have to cover the order too |
| The most particular rule gives the whole declaration | Rejected. A rule for one meter's `rests` would drop the `modulus` of all meters |
| **For each column, the most particular rule that has it** | Chosen. A catalog is then a set, which makes versions, edits and merging simple |

## Where it is kept

Each change rewrites the directory and sends it whole to every node.

| Option | |
|---|---|
| Every version whole in the directory | 150 KB for each import of 50,000 rules, for ever |
| Files named by hash, beside the directory | The directory stays small. But it needs its own transfer, repair, backup and restore, and a quorum for the files |
| **A list of compressed edits in the directory** | Chosen. 50,000 rules make the file 154 KB in place of 4, and changing two rules adds under 100 bytes. A new token takes 0.4 to 0.5 s with or without them |

The first two were not built. The price is a limit of 24 MiB on all edits, and nothing prunes them yet.

A scan carries only the version, and the replica rebuilds the rules from its own directory, which takes about 0.2 s for 50,000. Sending the rules
with each request would cost megabytes, and resolving them in the worker would end the one exchange of a small statement.

**A wrong guess.** A replica that lacked the version first answered "unavailable" at once, in the belief that another would have it. A test that read during imports
got a 503, because the asked node had been first to hear and six tries took only milliseconds. A replica now waits up to half a second.

**Never going back.** Two voters are a quorum, and so are the other four nodes. If an import reaches only the two, the four go on with the old catalog.
So a node with a new version confirms no statement until the nodes that lack it are no quorum. A later entry records that, or a restart beside dead nodes would stop queries.

## The lookup

Trying each of 25,000 wildcard patterns on each series is out of the question. A trie of prefixes fails on `*,id=7 *`. So each pattern is filed under its rarest piece of up to
12 literal bytes, and a lookup slides over the name. `bench/sensors.py cost`, three runs on a busy machine, with 560,000 series of one sample each:

| | No rules | 50,000 rules |
|---|---|---|
| `trend` of one series | 2.1 to 4.3 ms | 2.2 to 2.6 ms |
| `trend` of all | 35 to 126 ms | 152 to 245 ms |
| The first of those | 152 to 262 ms | 325 to 440 ms |

The import takes 0.8 s. Keeping the result for each series would save the rest, but real scans cost far more for each series than these.

## Drafts

The old detector judged each sample by the 32 before it, since later ones could not be allowed to change an answer. A draft may look at the whole series, so it was written anew.

| Tried | Result |
|---|---|
| A standstill is a freeze if its rise stands out, and makes up for a quarter of the mean load | No boiler got `rests`. Bursts that recur, and make up for under half of the load beside them, now raise the bar |
| Small whole values that seldom repeat are a state | Amperes under 40, polled each quarter hour, were held through a three-day outage. What keeps a pace is now polled |
| Judge each standstill alone | One lost update each night hides in an uneven load. Their sum shows it |
| Draft `rests`, and only note a freeze that it covers | Rejected: a blind import would bill that freeze. Such a meter gets no `rests` |

[The figures](../docs/reference/performance.md#sensors-that-get-an-answer) show what each kind of sensor gets. What stays wrong is a deadband sensor in the first day after its death,
since its `hold` must span its nights.
