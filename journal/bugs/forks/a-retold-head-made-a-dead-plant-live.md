# A retold head made a dead plant live

**Found by** an independent test of the core. A restored office behind a gateway called the chain of a plant that was off `live` for 10 s, if that plant had ever forked.

**Cause.** A gateway that knows of several histories tells a new office their last heads. Those counted as files that had just crossed.

**Fix.** A chain without gaps is `silent` until a file has come that is not retold.

**Test.** `ShortLivedPlant.AHeadThatAGatewayTellsAgainDoesNotMakeItsChainLive`.
