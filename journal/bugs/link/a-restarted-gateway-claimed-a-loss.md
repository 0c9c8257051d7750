# A restarted gateway said that it had dropped what the office lacks

**Found by** an independent test of the core. A gateway with a full cache restarted during a short break of the WAN. It raised `cache_full` for ten minutes and promised a resend code, though the office had all.

**Cause.** After a start it knows nothing of the office's stock, and counted every dropped span as lost.

**Fix.** Until the office's first answer, the alarm says that the office may lack them. The answer ends it if the office has all their rows, and otherwise turns it into a loss. Spans of an earlier history count as lost at once.

**Not chosen.** Staying silent until the office answers, since a long cut would then lose data with no alarm.

**Cost.** `weir_gateway_overflow_bytes_total` counts such spans only after that answer.

**Tests.** `RestartWithAFullCache.*`.
