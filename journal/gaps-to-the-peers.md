# The highest values, trends and loading

ClickHouse and a current VictoriaMetrics were far ahead of Weir at several tasks. Two of the gaps are now smaller. These are CPU-ms at the office for two
series of 2M samples, each the mean of twelve queries on a busy machine. The answers were the same. The peers were not run again.

| | Before | After | Aim |
|---|---|---|---|
| The ten highest values | 132 | 3 | 15 times: met |
| `trend` by quarter hours | 117 | 39 | 5 times: missed |

**The highest values.** Each block's extreme is the value of one of its samples. So the tenth highest of those bounds the answer, and a second pass decodes only the blocks that reach it.
One pass with a rising bound would decode all of a counter.

**Trends.** Where the gaps of a run are even, no sample needs a decision, and the sums stay in registers. Doubles in vectors would be faster.
But their rounding would depend on where blocks end, which differs between replicas, and a mark must repeat its answer.

## Left for later

[Loading](loading.md#against-the-plants-own-limit) and [bills](calm-meters.md) have what was done next.

- **Loading.** Converting UTF-8 to itself was 24% of the loader's time for line protocol and 5% for CSV, and is gone. With 20,000 sensors in no order, most of the rest is
  looking up each row's key and its state, on one thread. Five times would need the checks shared among threads by key.
- **Billing** judges each week with three on either side. Judging longer stretches at once would change verdicts.
- **Percentiles and other long scans of few series** still take one core. A worker learns how many rows a series has only by reading them, so it cannot choose times to split at.
