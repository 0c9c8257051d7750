# What the simulator found before 0.4.0

Two sweeps ran on seeds that had never been used: half plain, a quarter with `--forks`, and a quarter in stories. A seed costs about 0.6 CPU-s.
Any change of a protocol changes each seed's course, so a seed replays only on its own code.

| Code | Seeds | Failed |
|---|---|---|
| 84efd57e | 23,660, from 1,000,000 | 11 |
| e733b262, with a24bf118 and ec93e157 applied | 20,000, from 1,100,000 | 10 |

## Fixed

| Seeds | Cause | Fix |
|---|---|---|
| 1110321 | **A wrong `complete_through`.** A leader whose disk hung applied nothing, while its followers acknowledged writes. Its tick looked empty, so its heartbeats said that nothing was missing. We first blamed the sender, whose guard was right | f16cae99 |
| 1008307 | **An understated lag.** A restored office took its baseline from a resumed plant | a24bf118 |
| 1006421 | A second, rotten copy of a piece was written into a file that the store had already checked | 573a1652 |
| 1004471, 1005039 | A ruling waited for a span that was larger than the room for held spans | 066654c9 |
| 1006376, 1020648 | An idle plant's heartbeats were late, and their few hundred bytes were taken for the diode's rate. It then needed over 10 s to grow from 8 bytes a second. An earlier guess, that stalls passed for polling, had mended something else | e143a753 |

## Not fixed

| Seeds | What is known |
|---|---|
| 1006828, 1102572, 1105663 | The alarm with the resend code comes late. By reading, a partly arrived span counts as filling until it is overdue |
| 1002907, 1007580, 1108973 | A plant node waits with `last_copy_damaged`, as it should. The simulator demands writes through every node |
| 1019381 | The stated limit of an idle copy |
| `--story cut_off_for_a_turn` 1018225 | A span whose packets had crossed was not solved, and needed a second turn. The cause was not found |
| `--forks` 1110588, 1111622 and 1112660; `--story third_copy` 1113351; 1114644; `--story cold_store` 1116948 | Stalls, by their messages. Not traced |

## Planted bugs

48 of 49 were found at 84efd57e. `never-look-at-a-new-mix` survived 2,000 seeds.
