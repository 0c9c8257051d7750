# A billing test had other readings under the sanitizers

**Found by** CI: `Energy.AnIntervalThatIsStuckStillCountsOnce` passed in the release build, and failed under `make sanitize` with 12 withheld intervals where it allows 10.

**Cause.** One expression drew two random numbers. C++ leaves their order open, and the sanitized build drew them the other way round, so its meters were other ones.
The limit had been counted in the release build. With the order written out, the release build gives 10 one way and 12 the other.

**Fix.** The draws are two statements, in the order for which the limit was counted. The limit, the seeds and the release build's readings are as they were.

**Cost.** The other order gave 11 when the limit was set, so the later fixes for freezes withhold one more of its 6,000 intervals. None is billed wrongly.

**Elsewhere.** Other seeded tests draw twice in one expression too. Each build repeats its own course, so that cannot make a test fail now and then, but a limit has to be checked in both builds.
