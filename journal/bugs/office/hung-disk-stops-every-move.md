# While one node's disk hung, no chain moved, and no alarm said so

**Found by** an independent test of the office.

**Symptom.** The node's writes blocked and its process lived. A drain succeeded and did nothing.

**Cause.** The planner waits until every node that is up has the present directory, and a node adopts one only once it is saved.

**Fix.** Each node writes a small file every 10 s. One whose write hangs for 30 s, or that lags the directory for as long, is *stuck*: it raises
`office_node_stuck`, and the planner treats it as one that is cut off, which the protocol already allows for. Timing the lane that loads replicas was not enough,
since a large store keeps that busy on a sound disk.

**Test.** `tests/test_stuck_office_node.py`.
