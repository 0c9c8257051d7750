# Empty nodes ignored an office that their settings did not name

An independent test of the office found two faults with one cause.

**How it showed.** Three replaced machines were erased and started, founded an office of their own, and answered 200 with no rows. And a
node on a new disk never rejoined, once its two first peers had been replaced.

**Cause.** A node heeded, and reported to, only the nodes of its own directory. On an empty disk those are the nodes of its settings.

**Fix.** A later directory on any node of the site keeps a node from founding or opening. Each report carries its sender's address, so
the node can answer a stranger, which then sends the directory.

Erased machines that hear nothing from the office, or that it cannot reach, still found a new one. To them that looks just like a first
installation. The same holds for the first machine of a grown office that is reverted whole, settings and all: it cannot differ from
the same machine before the growth, which must answer alone. It now takes the office's directory as soon as it hears it.

**Cost.** None.

**Tests.** `Kinship.AnEmptyDiskRejoins*` and `Kinship.ReplacedNodesThatAreErased*`.
