# Three new seeds fail

**Found by** a sweep of 900 plain worlds and 600 worlds of forks, at commit 8b80d207. They replay only there.

| Seed | Failure |
|---|---|
| 2000279 | A ruling named no risk, but three received ticks do not show |
| 2000374 | Packets crossed, and the office lost some |
| `--forks` 2100319 | The operator cannot resolve the fork |

**Cause.** None has been traced, and none has a test of its own.
