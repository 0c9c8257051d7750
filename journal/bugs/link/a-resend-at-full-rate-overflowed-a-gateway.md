# A resend without `--mbit` overflowed a gateway's disk again

**Found by** the project's own tests, and by an independent test of the gateway. The gap was larger than the disk, and the resend came at the diode's rate. The chain halted again.

**Cause.** The rate was only in the alarm's text, while people are told to read out the code. It was also missing for the first seconds after the WAN's return, and after a restart of the gateway.

**What no gateway can do.** It cannot keep more than its disk holds, and cannot slow the plant. Only what a person carries there can, and the one thing that they must carry is the code.

**Fix.** Once a gateway has overflowed, the code has the WAN's rate as a further group, and the plant obeys it. The office shows no resend code until the rate is known. A backlog of only live spans shows the rate too. The office remembers it through the gateway's restart.
A plant of 0.4.0 or earlier cannot read such a code, so it gets the old one, with `--mbit` beside it.

**What would not do.** A rate in every code behind a gateway: a short stall can pass for a slow WAN, and would then slow an ordinary resend for hours. Nor a rate after three seconds of backlog, which was a third too low.

**Cost.** Such a code has three more digits. A resend by the code alone now runs at the WAN's rate even where the gateway had room for more, and the link's repeats share that rate meanwhile. `--mbit` overrides it.

**Still open.** A gap that the diode made can be larger than the gateway's disk too. So can one whose replicas have restarted since the overflow. The rate is then only in the alarm's text, if a backlog has shown it. Without `--mbit`, a second resend is needed, and that needs `--mbit` too: `ThroughAGatewayWithoutATail.KnownBugTheResendOfADiodesGapOverflowsASmallerDisk`.

**Tests.** `AfterAGatewaysDiskOverflowed.TheCodeAloneWorksTheFirstTime`, `OverflowBesideATail.NoCodeIsShownBeforeItHasARate`, `OverflowBesideATail.TheCodeKeepsItsRateThroughTheGatewaysRestart` and `ResendCode.*`.
