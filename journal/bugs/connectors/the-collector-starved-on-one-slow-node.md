# The collector starved on one slow node

**Found by** an independent test of the clients. With 30 PMUs and three addresses, the first node took 1.1 s for a sync and still answered 204. After 40 s, 6,706 of 60,000 frames were saved, and the rest was lost at the stop.

**Cause.** Any request of over a second was taken for the sign of a slow line, so requests shrank to 16 KiB. A slow disk takes as long for those. Only a failure made the collector ask another node.

**Fix.** Requests grow as long as they take under 3 s, whatever makes them slow. If a round of a second or more ends with no less waiting than it began with, the collector turns to the next node. It passes over those that have failed in the last 30 s, so that a slow line does not send it back to a hung node all the time.

Two faults lay beside this one. While each request of live lines took over a second, lines with old times never got a turn; now each kind gets one request in a round. And each refusal of old lines turned the live ones to the next node, which might hang; a node that has just saved lines is now kept.

**Cost.** On a slow line a request takes about 3 s instead of one, and a stop may take that much longer.

**Tests.** In `test_collect.py`: `test_a_slow_node_is_left_for_one_that_keeps_up`, `test_requests_grow_though_every_answer_is_slow` and `test_lines_that_are_held_back_turn_no_live_ones_to_another_node`.
