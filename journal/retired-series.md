# Retiring series

`plant.series_max` counted every series that a plant had ever had. With a limit of 100 and 99 series wholly expired, a new one was refused.

| Option | |
|---|---|
| Forget the name, and give it a new number if it returns | Frees the memory. But an office keeps rows for longer than the plant, and would have two numbers for one name, which it takes for damage. The log must agree on each forgetting, and readers of the catalog hold names without a lock |
| Keep name and number, and stop counting them | No format changes, and a series that returns is the same series at every site. The name stays in memory |

We chose the second, without building the first. `plant.names_mb` goes on bounding the memory, and is now the limit for a plant's life: about five million names.

A batch already carries its limit, so that all nodes judge alike. It now carries the limit plus the count of retired series. That count comes from the names in the sealed files, of which a
month has 43,000. A node that had to read them after each start would refuse new series meanwhile. So the leader counts, only past half of the limit, and keeps the count in a register.

The office retires nothing. It has no limit, and a meter that vanished from `series` would vanish from a bill without a word.
