# What the stricter billing rules cost

`energy_registers_test.cc` draws six kinds of register: in Wh and read each minute, quarter hour or six hours; in whole
kWh and read each minute or quarter hour; and updated hourly but read each minute. Sound sites have one of six loads, and
may have an outage, roll-overs or stray zeros. Faulty ones have a steady load and one of eight faults.

| | Right | Wrong | Withheld |
|---|---|---|---|
| 1,800 sound meters, 0.2.0 | 1,786 | 0 | 14 |
| 1,800 sound meters, now | 1,793 | 0 | 7 |
| 2,880 faulty meters, 0.2.0 | 0 | 1,891 | 989 |
| 2,880 faulty meters, now | 0 | 0 | 2,880 |

The seven are coarse registers that turn every few days, and rest on zero at a roll-over. The rules were adjusted with
this model at hand, and it has no site that shuts down, which now [waits](bugs/billing/frozen-register-billed-before-it-catches-up.md).

The older model of [billing.md](billing.md) had no part in that, but for the rule on a history's last readings. With 25,000 seeds for each row:

| Troubles in a history | Billable totals | Withheld by 0.2.0 | Withheld now | Wrong totals or intervals now |
|---|---|---|---|---|
| 0 | 25,000 | 2 | 3 | 0 |
| 1 | 16,702 | 55 | 71 | 0 |
| 2 | 11,609 | 245 | 275 | 0 |
| 5 | 5,027 | 437 | 449 | 0 |
