# One wrong clock slows only its own series

A file's header has one least and one greatest time. A device whose clock stood in 2000 thus put every later file in reach of every old query.
With 207 cold files, one second of a sound series took 202 reads of the cold store. It now takes 7, as with right clocks.

| Option | Verdict |
|---|---|
| List the series with earlier rows, as stubs did for later ones | A query of all series would still read every file, and fail while the store is down |
| The least and greatest time of each stray series | A back-fill has 500,000 of them, and one sound row beside a stray one spans twenty years |
| Cluster all rows by time, and take the largest cluster for all series | If forecasts are the majority, recent rows would need the store again. It also reads each whole index |
| **The time of writing for all series, and up to eight patches on each side** | Only blocks with stray rows are read. A patch is a time range and a bit for each series |

The patches are parted at the longest gaps. With more than eight wrong clocks on one side, the closest share a patch, and slow each other.

Two other paths read every file. Reading ahead did not ask the stub. And a clock that is ahead kept each search for a last value open, since any older file might have had a later row.
That search now raises its least time to what it has found.

Stubs that lack the map get it after a start, one at a time. Files on the replicas have no map: there a wrong clock costs the series near it one read of each file's index.
