# Running the stages of CI side by side

## The problem

CI took 31 minutes on 32 cores: lint, the sanitized build and `make test`, one after another. The tests on real processes had 4 workers, and left most cores idle.
A third released program now has to be built as well.

| Work | Size |
|---|---|
| clang-tidy | about 155 CPU-minutes, from a sample of 15 of 793 files |
| One build of `weir` | 41 to 45 CPU-minutes, and there are four |
| The tests on real processes | 3,717 s in sum, nearly all of it waiting |

## Options

| Option | Result |
|---|---|
| 12 workers, with pytest's default sharing | 628 s, where the sum allows 310. Workers take runs of consecutive tests, and one was left with all the upgrades |
| 12 workers, a file to each, the long files first | 427 s for more tests, on a busy machine. Chosen. A file's shared cluster also starts only once |
| Handing out two tests at a time | Not built. Every worker would start every file's cluster, and it needs a private method of pytest-xdist |
| All builds and lint first, and then the tests alone | Not run. By the sums above it takes about 21 minutes |
| Lint and the sanitized build beside `make test`, at idle priority | Chosen. A node that wakes takes a core from them at once, so no test's limit had to change |

The price of idle priority is that those two stages crawl on a machine that has other work. Beside other builds, the sanitized stage once took 43 minutes.

## What is left

From a cold cache the whole run took 28.7 minutes, and from a warm one 15. By then the code had grown to 1,008 files. These sums are from a sample of 14 of them, on a busy machine:

| Work | CPU-minutes |
|---|---|
| The build | 120 |
| Three released programs | 120 |
| The sanitized build | 170 |
| The unit tests, twice | 130 |
| clang-tidy | 85 |

That alone is 19.5 minutes of 32 cores, before any test on real processes. So no order of the stages reaches 20 minutes from a cold cache.

| Option | Result |
|---|---|
| Three quarters of the idle cores for the sanitized stage, in place of half | Chosen. It has three times the work of lint, and ended last |
| No debug information in the released programs | Chosen. One file took 2.6 s in place of 3.4 |
| A precompiled header of the libraries | The same file took 2.4 s. Over the sample the gain was lost in the noise, and ccache would need looser settings |
| clang with such a header for the sanitized build | 6.5 s a file in place of 10.2, or 2 minutes of the whole run. Not taken: the sanitizers would then check another compiler's program |
| `-Og` for the sanitized build | 8.2 s a file. Not taken, since its slowest test already takes 5 minutes |
